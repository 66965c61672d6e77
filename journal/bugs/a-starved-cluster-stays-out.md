# A starved cluster stays out for more than 30 s

This is fixed in part.

## How it showed

[restarting-everything.md](../restarting-everything.md) and [a-fleet-that-fell-onto-storage.md](../a-fleet-that-fell-onto-storage.md) recorded it.
We saw it again in the short `controller-outage`, on 18 cores with a load average of about 200. Keys were out for up to 57 s. Nothing was stale, lost or applied twice.

## Where the time went

| Step | Seconds |
|---|---|
| The controllers' JVMs start | 5 to 8 |
| They are admitted, and elect | 12 |
| The first leader gets no answer from storage, and gives way | 7 |
| The second leads, until two servers lose their leases | 14 |

One server's lease lapsed about 20 times in 30 s. With no controller, each of storage's answers must come within 540 ms (L10). Once one is late, every read goes to storage, which makes the next one later.

## What changed, and what did not

A leader no longer waits for every group (I7), and a slow group no longer lapses the whole lease (L12). Neither helps when all of storage is slow.

We then held a group's reading threads and filled its queue, and asked it each thing that keeps hits going. Renewals and installs already passed the users' reads. Vouching did not: it was shed with them, or waited for a thread behind them.
So controllers that restarted under overload renewed nobody, and passed the lead around. It now has the renewals' room, and waits for no thread. On PostgreSQL each of the three has a connection of its own.

On real processes, with three storage nodes on one shared core and more misses than they could answer, 15 s without controllers lapsed one of three leases once, and it came back by itself. That was one run, before this change.

What remains is a storage group whose own round to a quorum takes over half a second, with no controller. No order of requests helps there.

| Option | Why not |
|---|---|
| A longer grace in L10 | Every takeover waits it out, and must end within 3 s |
| A server asks the controllers for a longer grace while storage is slow | It helps only if storage slows down before they go, and slows takeovers just then |
| The leader warns storage after 1 s of a lease's silence, so that an answer with no warning is good for 1.4 s | It needs a new kind of state in both stores. We would try it next |
| Fence after 1 s of silence, and wait 1.6 s | Every pause of a second would stop that server's writes |

## Tests

`SaturationStoriesTest` has the three questions.
`TakeoverTest.hitsGoOnWithNoControllerWhileStorageTakesMostOfASecond` is marked as expected to fail. It shows the lapse, but not the loop, since the simulation has no CPU.

`StarvedClusterTest` gives each message a price in CPU time. Its figures are of one seed, and each marked test has a milder one that passes.

| What was seen on real processes | In the simulation |
|---|---|
| Keys out for 84 s | At 20 ms for a message, ten calls a second nearly all fail for as long as that lasts. They pass again within 30 s of its end |
| 33 s after a single fault | At 10 ms the same load is carried, until a storage node dies. In four seeds of five, most calls then still fail 30 s later |
| A restart failed reads | Slow storage fails no read while the controllers renew the leases. It fails a third of 20 s of reads if they restart just then |
| Reads ended past their timeout | A client that takes 20 ms for a message ends a read 2 s late |
| Most queries failed after a third of the servers died | So they do if a fill costs forty hits |
| A cold start, or a turn to cold keys | Three quarters of the first six seconds' queries fail at a cold start, and some at a sharp turn |

These show ways to miss the limits, and do not prove that the real runs went those ways. The simulation's Raft costs no CPU.

We counted the messages of the first two. Late answers bring pings, and questions about who leads a group, and those then are over a third of all that the cache servers handle. A search already keeps only one question open for each path.
Asking less often while answers are late might end the loop, but would slow every storage fail-over. We tried no fix.
