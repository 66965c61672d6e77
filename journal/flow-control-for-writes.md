# Flow control for writes

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: `WriteFlowTest`, `verify surplus`, and runs of 0.2.0 and of this design under the loads below.

## The problem

Writes failed when nothing was wrong. An idle cluster refused 1,994 of 2,000, because the client's mean answer time never decayed. A plain loop of
`putAsync` failed, because a write waited for only half of its timeout. A light writer lost to a flood, since the server took writes as they came.
And with two disks of one storage group full or slow, healthy groups committed 6 to 10% of their writes: one refusal slowed a whole link.

## The design

A write waits in three places. Each has one job, and none keeps a state that outlasts its cause.

| Where | Job | Signal |
|---|---|---|
| `Window`, in the client, for each link and each group that is behind | Holds the surplus | Refusals |
| `WritePace`, on the link | Keeps unread writes to about 100 ms, since a server cannot refuse what it has not read | How far the server has read |
| `WriteQueue` and `CommitWindow`, at the owner, for each group | Gives links turns, sheds, and keeps storage's own queue to about 50 ms | What storage has lately finished |

## Figures

One 8-core virtual machine ran a whole cluster and its clients. Values have 100 bytes, and 1 KB in the first row. 0.2.0 ran once. This design ran twice, the second time with quicker regrowth and a round trip that lapses (see below).

| | 0.2.0 | This design |
|---|---|---|
| 100,000 `putAsync` into a new cluster: failed | 67,979 | 0; 5,205. Both needed the whole 10 s |
| Writes a second, with 4,096 open | 28,000, while still warming up | 59,000; 42,600 |
| Offered 1.5 and 4 times that, with a timeout of 2 s: committed a second | 41,200 and 43,600 | 52,700 and 43,600; 56,900 and 46,800 |
| A writer of 200 a second with a timeout of 300 ms, beside a flood: failed | 513 of 1,483 | 42 of 1,398; 122 of 1,334 |
| 40,000 at once with a timeout of 300 ms: committed and unknown | 2,843 and 1,207 | 13,561 and 0; 15,860 and 0 |
| 2,000 more, on the idle cluster 3 s later: failed | 1,994 | 0; 0 |
| 200 threads with a timeout of 50 ms, stopped for 1 s: failed | 1,922 | 41; 245 |

The light writer and the stopped threads still lose some writes, and three more targets are missed. At four times its capacity the cluster committed 74 and 82% of its best rate, and not 90%.
The likely cause is that the callers, which make up to 236,000 writes a second and take an exception for most, share its eight cores. With simulated storage it keeps over 90%.
A simulated server whose processor is the limit commits 45 to 85% of what it could, and spends the rest on refusals.
And of a surge from 200 clients with a timeout of 300 ms, `verify surplus` left 5,749 of 40,000 unknown, since each link may always have 32 KiB unread.

## Options and wrong guesses

| Tried or weighed | Result |
|---|---|
| One window for all of a client's writes | A slow group's writes hold all its permits. The client cannot know groups in advance, so the server names the tablet when it sheds |
| Naming the group only in refusals | Four stuck values of 1 MB fill a window, and none is refused. A write that has taken 200 ms now names its group too |
| A fixed horizon for `CommitWindow` | It throttles storage that is merely distant. At 600 ms, even a cap of 500 ms on the horizon failed writes at half the capacity |
| No pace on the link, as the server now has deadlines | The worst guess. With a simulated server of 1,000 writes a second, 0 to 76 of 48,000 committed, and up to 47,714 were unknown. `verify surplus` failed too |
| Freeing a link's permits at its first silence | An overloaded server is silent now and then. Each silence let another window in, and reset the queue's order. They are now freed after 500 ms |
| Shedding whatever has waited 100 ms | With 600 links, a turn comes less often than that, so all were shed and sent again. One turn's bytes now keep their place |
| A window that regrows by a quarter in a round trip, as for reads | With storage 600 ms away, it had not recovered from its first refusals after 12 s |
| Not sending with under three round trips left, in place of two | It refused writes that had 4 of their 5 s left, and gained nothing |
| A mean round trip that is kept until the next answer | The old fault again: a burst one second after a flood was refused. The mean now lapses |

## The client's loop

At four times the capacity, the first version committed nothing at all for six seconds. There were three causes, all in the client.

- The task that starts operations took 256 and queued itself again, so as to yield. It did not: Netty runs the tasks that tasks add for up to a second before any I/O.
- Operations that had not started yet counted against the queues' share of memory, so each queue dropped all that it had.
- Several threads begin writes faster than one loop can fail them. `Inbox` now refuses those on the caller's thread.

With those mended, the same run on a busy 32-core machine committed 115,000 a second, against 92,000 with 4,096 open and 147,000 at its best.

## A light link among hundreds that flood

A fair share is a multiple of what is free, and 600 links that flood leave about one write's worth free. So a light client's write got in by luck, and now and then not before its timeout.
Each link may now hold 32 KiB in any case, up to 8 MiB above the limit for all together.

`verify surplus --short --episode writes,bulk-load`, on a cold cluster on 8 cores, in turns: 5 of 8 runs failed without that floor, two of them for the light write, and 1 of 8 with it, for the light write.
The light client's p99 was 4.8 to 8.1 s without, and 2.9 to 7.8 s with. So it helps, and a light writer still does not keep its latency there.
Two of the other failures blamed a move for writes that had spent their time in the queue, and those now end as `OVERLOADED`.
One left a write unknown: it was sent with a sixth of its timeout left, to a server that then fell silent. That is not mended.
