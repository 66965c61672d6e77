# A thousand servers

## The problem

The control plane passed every simulated story, and a run with 50 real servers. The first run with 1,000 collapsed.
It had 8 cores of a machine whose load average was about 140, which turned out to be a good test: about 3,500 leases
expired in 160 s with no fault injected, leadership changed hands again and again, and keys were out for 57 s.

## What fed the collapse

The logs showed a leader that learned of its own step-down 4.6 s late, so its thread was seconds behind. Reading the
code with that in mind gave four loops that feed themselves. We fixed them together, and did not measure each alone.

| Loop | Fix |
|---|---|
| The leader is behind, so deadlines pass while renewals sit unread. Expiries cause takeovers, which put it further behind. | Time in which its timer ran late does not count against a lease. |
| Evening out the shares ran as fast as moves completed. Every move goes to every server, so servers fell out of the map's history and needed whole maps. | Such moves are paced at 400,000 / servers a second, and stop while any server is silent. |
| Each batch of finished moves caused a new plan, and each plan looked at every move under way: quadratic in a mass event. | Plans are spaced in proportion to their size. |
| For a server far behind, the leader gathered up to 8,192 changes at each renewal, only to find them too many and refer it to a peer. | It stops counting at the limit. |

The second run, on the same starved cores, lost 80 leases while ten JVMs started, and none by accident after that.
But leases still lapsed for up to 20 s around a failover, with a healthy leader. We put that down to the servers:

- A server hung up after 1.2 s without an answer, and avoided that controller for a while. With a leader that is
  merely slow, that throws away the answer that is on its way and adds a connection and a greeting to the queue. Now
  the session waits for 3 s, while a second connection asks the others whether one of them leads.
- During an election each server retried every 50 ms: 20,000 connections a second, at the followers that were trying to
  vote. The pause now doubles up to 320 ms.

The third run kept every lease through the failover. But in the takeover of 100 servers the starved leader fell behind
once more, took its own silence for the servers', and gave up the lead. Pushing deadlines back had been too narrow:
every judgement of a server by time needs it. They now all use one clock that stands still while the leader is behind.

Three more changes keep the leader's one thread free for moves. Renewals wait up to 10 ms to share a confirmation of
leadership. The list of ranges comes in pages. The search for ranges to merge looks at 4,096 a round.

## The runs

All on 8 cores of an overloaded machine, so the move times say more about its load than about the code.

| Run | Load average | Move p99 at 500, 5,000 a minute | Least lease left in a failover | Takeover of 100 servers |
|---|---|---|---|---|
| 1 | about 140 | collapsed | | |
| 2 | about 150 | 843 ms, 9,878 ms | -19.5 s | 26.0 s |
| 3 | 60 to 140 | 43 ms, 116 ms | 0.39 s | 23.7 s |
| 4 | 100 to 300 | 168 ms, 177 ms | 1.05 s | 12.4 s |

Run 2 timed its moves while the cluster was still evening out: the scenario took "every server has 33 ranges" for even,
with three servers still holding 10,000 each. It now waits until all are within a quarter of the mean. Between runs 3
and 4 the map's history also grew from 8,192 changes to 16,384, since one takeover could overflow it.

Where a move's time goes, as medians of 100 moves on an unloaded cluster of three on the same busy machine: confirming
leadership 0.4 ms, prefetch 1.1, release 0.7, the grant's commit 1.6, the install 3.8, and the fence's commit 1.7. Three
quarters of it is three commits in a row, so the tail of a move is the tail of the disk. We could answer `move` before
the last commit, since the fence is in by then. We did not: the figure would fall, and no write would wait any less.

## The tail of a move

With cores to spare, everything held but the moves' p99, and even their median was 15 ms. We profiled each kind of
process, and timed each step at the leader in a scratch build.

| Found | Share | Change |
|---|---|---|
| Each install stored all of its tablet's guards again: 2,700 of them, 64 KB and 2 ms. | 90% of storage's group threads | A tablet also splits at 256 guards. Those threads fell from 0.22 cores a node to 0.09. |
| Clients pinged to keep leases that they read once a second. | About one core in all | See [client copies](client-copies.md). |
| The leader surveyed all servers ten times a second, 3 ms each time. | 13% of its thread | Every 2 s, while nothing is to be placed or evened out. |
| A page of 2,048 ranges held up the moves behind it. | | 512 a page. |
| A move first waited for a confirmation of leadership, and then for its prefetch to start. | About 1.5 ms | Neither. Its own commits confirm the leader, and a release is safe under any. |
| Counting unsettled ranges for a gauge put each into a set. | 37% of the leader's thread, while 50,000 had no owner | It counts by server. |

For the guards we also considered storing each install as a row of its own. That changes the disk format, for a cost
that only a nearly empty cluster has: at 6 TB a tablet has three guards.

| Run | Cores, all on a busy machine | Move p50, p99 at 500 a minute | At 5,000 | Leader's cores at 5,000 |
|---|---|---|---|---|
| Before, with a profiler attached | 24, shared | 15.6, 33.9 ms | 15.3, 44.7 ms | 0.99 |
| Tablets split by guards; 25 s a rate | 8 | 13.8, 27.6 ms | 40.8, 240 ms | 0.64 |
| Also pings, surveys, pages and the confirmation; 25 s a rate | 8 | 14.0, 20.7 ms | 18.9, 88 ms | 0.67 |
| All of the changes | 16 | 9.8, 20.7 ms | 11.2, 24.2 ms | 0.70 |

The rows differ in cores and in the machine's other work, so they do not price any one change. On 8 cores the higher
rate leaves no core free: each of the 1,600 copies of the map takes every move. The third run's steps, at 500 a minute:

| Step | Prefetch | Release | Grant's commit | Install | Fence's commit |
|---|---|---|---|---|---|
| p50 | 1.2 ms | 1.0 ms | 2.9 ms | 4.3 ms | 3.0 ms |
| p99 | 4.1 ms | 4.3 ms | 6.3 ms | 7.7 ms | 7.3 ms |

In the last run, writes twice stalled for 150 to 230 ms at the higher rate, while reads hardly did. That is enough to
fill over half of the slowest 1% of moves. We suspect the shared disk, but did not show it.

No step has a tail of its own left. The target is still missed, and what remains is the three commits. We worked out
four ways to overlap them, and built none, so their gains are estimates.

| Design | Gain | Against it |
|---|---|---|
| The leader reserves tokens ahead. B installs one as soon as A has released, and one commit records grant and fence. | One commit, 3 ms, for writes too | New messages and log entries, and a second path beside today's, which failovers still need. Grants no longer get tokens in order (G1), so the model must change. **The next to try.** |
| The leader installs too, as soon as the grant has committed. | Two hops, 1 ms | Twice the installs. |
| The leader guesses the token, and installs it while the grant commits. | One commit | Storage would see tokens that were never issued, and G6 argues from those that were. |
| Answer before the fence's commit. | One commit, in the figure alone | Clients learn of B only from that commit. |

## Losing most ranges at once

To shorten the scratch runs we killed the first three servers while they still held over 50,000 ranges, just after 997
others had started on the same 8 cores. Keys were out for 46 and 65 s, which breaks promise 4. By the logs, the three
kills themselves took some 20 s. The leader's thread got a quarter of a core, so its clock for leases may have stood still for long too. The count
of unsettled ranges, above, came from that profile. We did not repeat it after that fix, or with enough cores.

## What we had wrong

We had checked that no *message* grows with servers times ranges. The trouble was in *rates*: work that is optional,
or is a reaction to slowness, has to shrink when the system is slow.

## On an idle machine

| Run | Move p99 at 500, 5,000 a minute | The leader's cores |
|---|---|---|
| 16 cores of a busy machine | 20.7, 24.2 ms | 0.29, 0.70 |
| 32 idle cores | 17.9, 19.7 ms | 0.30, **2.95** |
| The same seed, with the controllers' soft heap limit raised from 256 to 512 MB | 17.1, 10.7 ms | 0.25, 0.44 |

More cores made the leader ten times dearer at the higher rate, which its one thread cannot explain. We guessed that what it keeps alive had come
close to the soft limit, so that ZGC ran without pause, on as many threads as a larger machine gives it. We did not profile that run. In the next,
the collector took about 1% of a core. The price is 180 MB more for each controller at this size.
