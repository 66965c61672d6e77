# A long run of chaos: its memory, and steps of the wall clock

**Partly not shipped.** The recorder's pages are in the product. The rest describes the tree of 03daedd8, which was never released.

Evidence: `OperationLogTest`, `WallClocksTest`, and the runs below.

## The recorder's memory

[An hour of chaos](faults-on-separate-machines.md#an-hour-of-chaos-which-failed) failed because the paused holder of leases kept its whole history in a heap of 1 GiB.

| Option | Verdict |
|---|---|
| A larger heap | It fails at two hours |
| Check as the run goes, and forget what has passed | A write of unknown outcome may land at any time, and the check for torn reads spans keys. No part is ever closed |
| Record a sample of the reads | The one stale read would be missed |
| A mapped file | A page fault can wait for a busy disk, on a client's loop, inside a timed scenario |
| Pages on the heap, the older of which another thread moves to a scratch file | Chosen. Every operation is kept, in order |

A page moves only when none of its writes is open, so a page on disk never changes. The latest million operations stay on the heap, so short scenarios never touch the file.
The final check still loads the whole history, in the main process, whose heap is a quarter of the machine's memory.

## Steps of the wall clock

One backward step froze a storage node, in a wait inside RocksDB, and no scenario had ever stepped a clock.

| Option | Verdict |
|---|---|
| Step the machine's clock | It needs root, and strikes all nodes alike and everything else on the machine |
| A time namespace | It shifts only the monotonic clocks |
| A `Clock` of our own with an offset | Libraries do not use it, and the freeze was in one |
| libfaketime | Not tried. The freeze needs a wait that has already begun to get longer, and we know of no setting for that |
| 90 lines of C, preloaded into each node | Chosen. `verify chaos` compiles it when it starts |

Each episode steps one role's nodes, some back and some forward, and never steps them back again: that would release a node that waits for the old time.
A step counts as no fault, so it does not restart the 30 s of promise 4. It is counted only once its node has read the stepped clock.

A step finds a wait of a few milliseconds only by luck, so this does not replace a test of that wait. Clients' clocks are not stepped, and a forward step does not end a wait early.

## Runs

`verify chaos --for 8m --seed 551439` ran twice on 32 cores that other work kept at a load of 80 to 170, where a scenario should have eight cores to itself. **Both failed promise 4**, and nothing else.

| Run | Answers | Steps read | Promise 4 |
|---|---|---|---|
| First | 3,297,847 | 35 forward, 37 back | 86.6 s. All groups kept electing for three minutes, in which clusters with unstepped clocks on the same machine failed writes too |
| Second | 3,353,829 | 41 forward, 40 back | 30.5 s, after nearly every process had been killed |

The short form failed promise 4 there too, at a load of 120. Its outage began 43 s before the first step.

Both long histories passed through the scratch file. The hour has not been run again.

## An hour at 38da2f87

On 8 cores, with steps of the wall clock, an hour passed all five promises: 807,795 acknowledged writes, 25.6 million answers, and a longest outage of 27.8 s. The check at its end took about 5 minutes and 9 GB.
Half an hour with another seed failed promise 4 by a hair: 30.0 s, from a `recover` after all controllers were restored and every process restarted. So that path has no slack left on a small machine.

## An hour at eaa80f29, which failed promise 4

On 8 cores, with seed 706714, four promises held: 801,051 acknowledged writes, 26.0 million answers, 195 episodes and 29,795 moves. Promise 4 had 65 violations, and the longest outage was 38.0 s.
The five that the report shows all began in the first four minutes, the longest as the cold cluster took its first load. Another began when a storage node, a controller and a cache server restarted beside two dead nodes.
We did not trace them. The host was shared with a run of 250 machines at the time.
