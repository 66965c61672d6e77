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

## A second attempt

We suspected memory rather than arithmetic: a batch of 768 KiB and its ciphertext do not fit a core's cache together. Each variant was switched on and off in the same running
processes, in turns of 2 s, flooded, with 30,000 objects. Queries a second per core, as the median and range of five or six turns:

| | First sitting | Second sitting |
|---|---|---|
| No TLS | 11,400 (10,100 to 11,800) | 12,700 (10,500 to 14,300) |
| TLS as it is | 8,800 (8,200 to 9,400) | 7,800 (7,200 to 10,100) |
| Encrypt and send 128 KiB at a time | 8,300 (6,300 to 8,500) | |
| Read and decrypt 128 KiB at a time | 9,400 (8,000 to 9,900) | 8,600 (6,800 to 9,600) |
| Both | 7,900 (7,200 to 8,000) | |
| Encrypt each value where it lies in the cache, with no copy into the batch | | 7,600 (6,600 to 9,300) |

We kept none. Smaller reads have the better medians, but lost five of their eleven turns. The copy that the last row saves is a tenth of a server's time, but it is the first touch of cold memory,
which the cipher then pays instead.

So TLS cost 23% in one sitting and 39% in the other, and **the aim is still not met**. In the first, BoringSSL and its own copies were 18% of a server's time and 23% of a client's, which is the aim's whole allowance.
At 16,000 queries a second TLS cost 14% of the rate. The p99 there was 12.7 ms (4.2 to 25) against 7.2 (3.9 to 30) without, on a host too busy to tell them apart.
