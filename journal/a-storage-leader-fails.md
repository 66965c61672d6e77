# When a storage leader fails, or a follower catches up

## The problem

No write should stall for over 1.5 s when a storage node dies or comes back. On twelve machines one had stalled for 3.6 s while a node
caught up, and we did not know why. `bench catalog --objects 100000 --rate 30000 --fault KIND` now times this. That load is 70% of the highest on
the 8-core virtual machine that gave these figures. We found three causes.

## Old entries were read on the loop that all groups share

JRaft reads a follower's next entries on the thread that brings it the last answer, up to 16 MiB at once. Ours is the peer loop. Dropping the log from
the page cache did not reproduce a stall (401 ms without the cure, 360 ms with it), since this disk is fast even when cold. So we patched the log to take
10 ms for each 256 KiB that it had not read or written lately, killed a node for 7 s under 12,000 queries a second, and started it again. One run each:

| | Longest write | Failures |
|---|---|---|
| As it was | over 5 s | 3,490 |
| A worker reads ahead, for a follower that is two files of the log behind | 2.6 s | 0 |
| **The same, from 4 MiB behind** | 71 ms | 0 |

That shows a mechanism that fits the 3.6 s. We did not repeat the run on twelve machines. The first cure took the two newest files to be
cached, which at a low rate of writes they need not be.

`ReadAhead` holds the follower's answer until the entries are in the page cache. Running JRaft's handler on the worker would be simpler, but it holds the
follower's lock while it reads, and the loop needs that lock for every heartbeat and barrier.

## A silent leader was noticed after a whole second

With the election after it, a paused leader stalled writes for 1.59 s. Followers now suspect it after seven missed heartbeats, and the stall was 1.11 s. So that a busy
machine does not flap, they count the ticks that they ran, not the time: a follower that is starved of CPU waits longer, up to JRaft's own timer, which is unchanged.
Both followers must still agree in a pre-vote.

## Two followers split the vote

In one of the first three kills, the election took two terms and 1.2 s, and the longest write 2.07 s. We take it for a split vote. Both followers see the connection close at the same
moment and stand within 200 ms, while a vote takes tens of milliseconds to store on a busy disk. JRaft then waits a whole timeout.

| Option | Why, or why not |
|---|---|
| A wider spread | Slows every election, and only makes a split rarer |
| A shorter wait after a split | Where storing a vote is slow, candidates would give up before their votes came |
| **Who grants a pre-vote does not stand for 400 ms; if two requests cross, the lower name goes first** | Chosen (`Precedence`). It costs nothing unless the favoured candidate cannot win |

## Results

Every run that we made, each with 500 moves a minute. No read was stale, and no query failed.

| Fault | Build | Longest write, ms | Query p99 before and through, ms |
|---|---|---|---|
| `kill-storage` | without `Precedence` | 496 | 8, 86 |
| | final | 414 | 7, 47 |
| `restart-storage` | before all three cures | 537 | 116, 22 |
| | without `Precedence` | 2,070 | 18, 142 |
| | final | 606; 774 | 10, 13; 6, 15 |
| `pause-storage` | before all three cures | 1,590 | 11, 295 |
| | without `Precedence` | 1,110 | 10, 21 |

Three elections are too few to show how rare a split has become.

## What a kill costs the hits

We later traced four kills and a restart in one cluster, by the quarter second: `catalog --objects 50000` at 16,200 queries/s. That was 70% of the load at which a noisy search ended,
and nearer half of what its trials carried.

| Fault | Query p99 before and through, ms | Longest write, ms | Controllers' cores before and after |
|---|---|---|---|
| Kill | 11.0, 4.2; 4.1, 4.8 | 729; 498 | 0.3 to 0.4, 1.0 |
| Kill, with the controllers' commits 5 ms apart | 5.6, 3.9; 4.4, 4.2 | 422; 334 | 0.3, 0.6 to 0.8 |
| Restart | 4.3, 4.2 | 618 | |

So with cores to spare the hits are untouched, but for the first 1.5 s after a kill, whose p99 is 7 to 15 ms. At 25,000 queries/s the same fault took the p99 from 41 to 96 ms, and from 22 to 58. Nearly all
of those slow queries stood in a client's or a server's queue, on a machine with under two idle cores. Three costs are the product's:

- While a voter is down, each write waits for a commit of the controllers (G11), which triples their CPU. Spacing those commits (5b776ade) saved a third of it and changed no p99, so it was reverted.
- The first reset connection throws away about 20 compiled methods in each cache server, Netty's read loop among them.
- Storage's new leaders compile for several seconds, with up to a core.

## Not cured

- Queries slow down through a kill. In one run that was traced, 0.6% of queries waited for a write or a move, and 5% stood in the clients' queues for 68 ms on average,
  with clients and cache servers on cores that were already three quarters busy.
- A write whose range moves while its leader is away ends as unknown (C6). That was probably the one write that failed in three of these runs.
