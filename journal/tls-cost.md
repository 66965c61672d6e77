# What TLS costs

## The problem

TLS took 31% of the flooded `catalog` rate per core, and 64% in an application that had not added BoringSSL by itself. The aim was 20%, with no set-up.

## BoringSSL as a dependency of the client

Netty uses BoringSSL wherever it finds it, so the dependency moved from the servers to `rangefence-wire`. It adds about 6 MB of jars. A framework's BOM
picks the version that fits its own Netty, and `FrameworksIT` checks under each BOM that the native library loads.

We also tried to `require` the native jars in `module-info.java`. They have runtime scope, so that does not compile. On the module path an application
needs `--add-modules ALL-MODULE-PATH`, as it does for epoll, and otherwise gets the JDK's TLS.

## One buffer for a batch

By default Netty cuts a write into pieces of 16 KiB, each with a buffer, a promise and a pass through the pipeline. Links already write whole batches, so
`setWrapDataSize(0)` has each encrypted into one buffer.

`bench catalog --objects 60000 --flood`, with and without `--tls`, on an 8-core virtual machine whose host was busy. One pair of runs a row:

| | Queries/s per core, plain | With TLS | Cost |
|---|---|---|---|
| Before | 15,900 | 10,900 | 31% |
| One buffer for a batch | 16,900 | 13,000 | 23% |
| The same, once plain links read large frames in place | 14,900 | 10,600 | 29% |

Like runs differed by more than these rows do, so the gain is likely rather than proven. **The aim is not met.**

## What is left

In the second row TLS added 18 µs to a query of 59, for the 66 KB that travel. The profile gives 13 µs of that to BoringSSL itself:

| | Client | Server |
|---|---|---|
| Inside the library, at about 14 GB/s | 5.0 µs | 4.9 µs |
| Its copies into and out of its record buffer | 2.1 µs | 1.1 µs |

Those alone cost 18% of the rate, and their share grows as the plain path gets faster. The kernel's TLS would save the copies, but this kernel has none, and
Netty does not support it. A record layer of our own would too, and we will not write cryptography for 3 µs. What would help is sending fewer bytes.
