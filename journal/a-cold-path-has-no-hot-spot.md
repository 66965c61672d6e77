# A cold path has no hot spot

Status: nothing was changed. Evidence: profiles on four cores of a busy virtual machine, and one sitting on an idle one.

## The problem

A write of 20 KB added 320 µs to its owner, and we wanted half of that. And one busy client with its servers had 1.4 times memcached's rate per core, where we wanted 1.7.

## A write

The difference between two profiles of a server with two threads and 15,000 hits a second, with and without 400 writes a second, came to 314 µs a write.

| | µs |
|---|---|
| System calls for sockets | 37 |
| The compiler | 25 |
| The young collections | 16 |
| Handing the write to another loop, and back | 13 |
| All else, in which no method of ours has over 11 | 223 |

We had expected copies of the value, but no copy has over 6 µs. The time goes into code and tables that the hits have pushed out of the processor's cache.
The idle machine bears that out, since a write gets cheaper as writes get more frequent:

| Added µs a write, median of four turns | At 400 a second | At 2,000, a fleet's rate |
|---|---|---|
| As shipped | 222 | 129 |
| With huge pages for compiled code | 214 | 150 |

Huge pages gained nothing there. On the busy machine they had seemed to gain 8%, and G1 with huge pages 12%.
**The aim is missed,** though at a fleet's rate writes take only a quarter of a core. Halving that takes a second, flat path for plain writes, beside the one that has the proof.

## One busy client

`bench app-server --tls`, scaled down to 2,000 queries a second and 32,000 objects. The cores were full, so the spare threads did more than usual.

| Share of the CPU | Client | Servers |
|---|---|---|
| The kernel | 44% | 38% |
| BoringSSL, with its copies and allocations | 15% | 11% |
| The upkeep of 100 leases and maps, its kernel time included | | 19% |
| The largest method of ours | 3%, spinning for the loop's lock | 3%, copying the value |

A message costs us about what it costs memcached, so our lead is that we send 4.4 where it sends 7.6. That ratio is 1.7, before any upkeep.
What we could trim (a thread-local, the timer of `LoopDelay`, the test of a user's prefixes) adds up to about 3% of the whole, which is below the noise. **The aim is missed.**
The upkeep is the one large part that memcached does not have. Its guards' audit, maps and renewals are each 1 to 2% of the servers.
