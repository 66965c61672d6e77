# Eight linked servers behind a front end

## The problem

Linked mode had been timed with no moves and no routing. The aim was five times the best peer's rate per core on `tables`, with eight servers, moves and a kill.
A process outside the servers also had no way to find a key's owner.

## Finding the owner

| Option | Verdict |
|---|---|
| Ask a controller | A round trip for each query, to the one leader |
| A small library that only follows the map | A second copy of the client's logic for finding a cluster and following it |
| `locate` on the plain client | Chosen. It is one read of an immutable map |

A client hears of new maps through its calls, and a front end makes none. It would lag by a second while moves come close together, and would never notice that
the server it follows has died. So a use of `locate` is followed by a ping, at most ten times a second.

## The figures

`bench tables --interface linked --objects 100000 --against memcached --fault kill-cache`, with 10 s steps, on an 8-core virtual machine. All eight servers run
in the generator, on the four cores that memcached and its clients get. Neither system pays for the hop from the front end to the application. The kill is
`stopServer`, which closes the server's sockets and hands nothing over; `LinkedModeIT` kills a real process behind the example front end.

| One run | Linked | memcached |
|---|---|---|
| Highest load, queries/s | 141,000 | 149,000 |
| Per core there | 39,700 | 39,700 |
| Per core at 30,000/s | 29,600 | 15,100 |
| Query p50 and p99 at 30,000/s, ms | 0.03, 0.38 | 0.13, 0.35 |
| Query p99 through the kill, ms: all, and the other ranges' | 6.3, 1.6 | |
| Through the kill | No read stale or failed; 3 writes unknown; the longest write 2.2 s | |

**The aim is not met.** Five times memcached is 5 µs a query, and the generator and the check of 45 KB take about that by themselves.

## Where the time goes

50,000 objects, one run each:

| | Queries/s | Per core |
|---|---|---|
| No writes, flooded, with moves | 667,000 | 167,000 |
| With writes | 120,000 | 36,300 |
| The same, with the client on the server's own thread | 120,000 | 38,300 |
| The same, fetching all of a tag's keys if one is being written | 120,000 | 34,900 |

So without writes it has about four times memcached's rate, and writes take the rest. They are 1% of key operations, so they grow with the rate: 2,600 durable batches a second
here, to the most read tables. The hottest tags are then nearly always being written, and 4 to 6% of keys are read through the client and storage. The servers' and clients'
threads take half of the CPU. memcached pays for neither a commit nor a wait.

We expected the thread hops and the second fetch of a changed tag to matter, and neither did. Sharing the thread would also let a slow callback stall the server's
peers, so both changes were dropped.

## Asking the own server directly

A key of the process's own that was being written went through its client, a socket and its own server, and then became a copy that the next write had to recall. Now `OwnReads` hands it to the
key's shard. Such an answer says since when it has held, as a hit does, so `Fetched` proves the snapshot by S4: other servers' keys are read first, and each own answer must be older than the read. A newer one starts the read
again, twice at most. Then, or after 20 to 40 ms with no answer, the client reads all the keys, so retries and backups stay in one place.

50,000 objects at 60,000 queries a second, under the profiler, one run each on a busy host. The later build also has a storage leader that answers about marked keys on a lease, so the gain is not this change's alone.

| | Before | After |
|---|---|---|
| Keys read through a socket | 7.5% | 1% |
| Queries/s per core | 18,300 | 20,400 |
| Query p50 and p99, ms | 0.14, 47 | 0.10, 22 |

Running the benchmark's application on four event loops in place of 16 threads changed nothing: 2.72 cores against 2.74 at 50,000 a second.

**The aim is still not met.** In one whole run with 8 s steps, linked mode had 19,800 a core at its highest load, against memcached's 23,800, and 17,300 against 12,200 at 30,000 a second. Through the kill no read was stale or failed, five
writes were not acknowledged, and the longest took 2.4 s.

What stands in the way is storage. One run each, in one sitting:

| | Queries/s | Per core | Storage's cores, of 4 |
|---|---|---|---|
| memcached, flooded | 99,800 | 28,300 | |
| Linked, no writes, flooded, with moves | 509,000 | 127,000 | 0.5 |
| The same at a fixed load | 50,000 | 31,600 | 0.4 |
| With writes, at that load | 50,000 | 18,400 | 3.2 |
| With writes, flooded (378 operations failed) | 85,400 | 33,000 | 3.2 |

Flooded and with no writes, it has 4.5 times memcached's rate, in 8 µs a query of which the check of the values takes about half. But the workload's durable writes grow with its reads, and fill storage's cores at a sixth of that load.
At such a load the application's threads sleep between queries, and that alone makes a query cost four times as much.

## Reads in steps

`snapshot` sent every step over the network. It now first runs on local hits that are older than the run, which is rule S3 and nothing new. The first step that needs more
spoils that run, and the client starts over. Mixing local and remote steps would need S4 a second time, in linked mode. Listings still go through the client, by loopback:
a server's thread owns them, so a local one would save the socket but not the change of thread.

## Why writes cost so much

Near 4afc8f6d, with 20,000 objects, flooded for 8 s, one run each on an 8-core virtual machine with a busy host:

| Keys written a second | Queries/s | Per core | Storage's cores, of 4 | Reads that were local |
|---|---|---|---|---|
| None | 546,000 | 137,000 | 0.4 | 100% |
| 65 | 422,000 | 106,000 | 0.5 | 99.9% |
| 320 | 484,000 | 121,000 | 1.2 | 99.9% |
| 1,030 | 319,000 | 80,500 | 2.3 | 99.7% |
| 6,840, the workload's share | 125,000 | 35,300 | 3.5 | 95.8% |
| memcached, with that share | 87,300 | 25,500 | | |

A few hundred writes a second leave four to five times memcached's rate. At the workload's share it is 1.4 times, and **the aim is still not met**. Five times would mean 28,000 durable writes a second on this machine, and storage fills its cores at 7,000.

At a fixed 50,000 queries a second it had 30,700 a core with no writes, and 19,200 with them. A profile at that load, on a slightly earlier build, showed where the application's cores go:

| | Share of the CPU |
|---|---|
| Sleeping, waking another thread, and sending | 36% |
| Checking the values, which is the benchmark's | 10% |
| Looking up hits | 9% |
| Asking for keys that are being written, and taking their answers, with the wake-ups | 10% |
| Accepting and committing writes | 3% |

So a write's own work is small. Writes hold the rate down to where threads sleep between queries, and busy storage keeps the hottest tags marked for longer. Writing to the own server without a socket could save only a few percent, and was not built.
