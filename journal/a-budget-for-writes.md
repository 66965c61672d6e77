# A budget for writes

Status: current. It replaces the window's curve in [A flood that fills every window at once](a-flood-that-fills-every-window.md).
Evidence: `WriteWindowTest`, `WriteGateTest`, `OverloadTrialTest` and `bin/simulate overloads --trial WRITE_FLOOD`. [Storage at the release](storage-at-the-release.md) has later runs on real processes.

## The problem

Each cache server guessed storage's queue from the time of its own commits, and had a floor of its own. That failed at both ends.

- **A few servers, and storage that has just started.** Its commits take 100 to 300 ms however few they are, so each window closed to one write. With 320 clients on real processes, 1,098 of 12,000 first writes failed.
- **Many servers.** Their floors added up. With 100 simulated servers a flood left 12% of the goodput, and 9,607 unknown outcomes.

A third cause was [the order of the queue](bugs/equal-writers-starve-each-other.md).

## The design

A group has a budget of 1 MiB, and a write counts for its bytes and 24 KiB more. A server's window is its equal share of that, plus whatever the group commits for it in 20 ms, or in 1.5 times the base delay.
This is the rule of FAST TCP. With a share *s*, an allowed time *h* and commits that take *t*, a full window settles at *s* / (1 − *h*/*t*).
So all servers get the same size, and storage holds *h* of work and one budget, whatever the size of the fleet. A lone writer among a hundred servers still gets all of storage, since its window grows for as long as *t* is under *h*.

The curve's five constants are gone, and so are the first size, the least size and the room for "a few writes".

## Why the leader does not send the budget

That was the plan. We worked it through on paper, and did not build it.

| What a leader could say | Why it is not needed, or not enough |
|---|---|
| How many senders it has | Every cache server has that in its range map. Active senders are the wrong count: after a quiet spell each would believe that it is alone, and a flood begins at all of them at once |
| How long writes wait in `Committer` | A leader that is short of CPU has its queue in the sockets, and a slow network has it in the links. `Committer` sees neither |
| Its quickest commit, in place of the base delay | A distant server needs its own round trip too, and only it can time that |
| Anything | PostgreSQL says nothing, nor does a node of 0.4, so the servers' own rule would have stayed beside it |

So nothing changed on the wire. The price is that the base delay is still the server's estimate, and the probe on the wall clock stays. `SendWindow` and `WriteGate` stay too, for [their old reasons](turns-for-writers.md#a-window-that-follows-the-delay).

## Each step

Simulated, with seed 1. Storage takes about 1,200 writes a second. The first three columns are the writes that failed while 320 clients kept so many of 20 KB open. The last is a light writer's p99 beside a flood of small writes.

| | 2 servers, 300 open | 2 servers, 600 open | 100 servers, 600 open | 9 servers: p99, ms |
|---|---|---|---|---|
| Before | 0.17% | 0.35% | 0.64% | 169 |
| Equal writers go in the order of arrival | 0 | 0.06% | Not run | 323 |
| And the budget, with 47 ms allowed | Not run | 0.25% | 0.59% | 158 |
| With 15 ms | Not run | 0.18% | 1.15% | 107 |
| With 15 ms, and a budget of 768 KiB | Not run | 0.01% | 1.04% | 82 |
| With 15 ms, and a wait of 1 s before a refusal | Not run | 0 | 0.31% | Not run |
| The same with 2 s | Not run | 0 | 0.17% | 131 |

We kept 20 ms and 1 s. With 47 ms, the light writer's p99 beside a flood of 20 KB was 341 and 368 ms, against 230 before and 225 with 20 ms. Each of those is nearly the slowest of a few dozen writes.
With 100 servers and 15 ms, the flood's goodput was 106% and no outcome was unknown. The light writer lost nothing, with a p99 of 367 ms: one write from each server is already that much queue at these prices.

On real processes, storage had two cores and had just started, and 320 clients kept 600 writes of 20 KB open. These are single runs on a busy machine.

| | Failed, of 12,000 | Writes a second | In each of the first three seconds |
|---|---|---|---|
| Before | 1,098 | 520 | 228; 199; 60 |
| In the order of arrival | 258 | 654 | 153; 195; 108 |
| And the budget, with 47 ms and a wait of 500 ms | 0 | 833 | 388; 481; 945 |

On an idle machine, with the old and the final build in turns, 1,812, 44 and 99 of those writes failed before, and 11, 9 and 0 after. The target is under 60.

On an idle machine too, 64 clients flooded four cache servers, beside a writer of 100 small values a second. Old and new ran in turns, for 4 s each time. The new build also had [the changes to storage](a-node-that-uses-its-machine.md). No write failed.

| | Before | After |
|---|---|---|
| The light writer alone: p99, ms | 6.8; 6.7; 6.0 | 7.7; 6.1; 8.9 |
| Beside writes of 20 KB: its p50 | 60; 49; 59 | 32; 32; 33 |
| Its p99 | 141; 142; 270 | 57; 199; 206 |
| The flood's writes a second | 9,261; 14,480; 9,236 | 9,954; 10,714; 9,403 |
| Beside writes of 200 B: its p99 | 133; 135; 109 | 47; 156; 38 |
| The flood's writes a second | 121,957; 116,927; 132,909 | 123,144; 117,065; 130,850 |

**The target of three times its own p99 is missed,** at 4 to 33 times. The 20 ms alone are about three times. To meet it, a light write would have to pass the others inside storage too. We did not time PostgreSQL.

## A shorter allowed time

Nearly all of the queue stands in the log's pipeline, where no write can pass another. So we tried allowing less of it, with a switch in f2cba71b. The rig was as above, with 300 light writes a second for 3 s.
The values took turns in random order within each of three clusters. The host was short of CPU, most in the last two. Alone, the light writer's p99 was 7.2, 10.8 and 8.3 ms.

| Flood | Allowed, ms | Light p50, ms | Light p99, ms | The flood's writes a second |
|---|---|---|---|---|
| 20 KB | 20 | 47; 29; 103 | 309; 52; 307 | 7,272; 11,911; 4,772 |
| | 8 | 16; 19; 20 | 33; 279; 65 | 11,788; 6,269; 8,160 |
| | 3 | 12; 16; 13 | 23; 33; 28 | 9,738; 6,640; 8,449 |
| 200 B | 20 | 23; 28; 29 | 49; 69; 67 | 111,994; 79,052; 63,846 |
| | 8 | 15; 15; 16 | 29; 31; 33 | 63,422; 47,385; 39,009 |
| | 3 | 8; 13; 10 | 17; 434; 118 | 44,062; 26,313; 30,505 |

With 3 ms, the p99 beside large values is 3.0 to 3.4 times the writer's own, and the flood loses nothing that shows through the disk's noise. But a flood of small values loses half to two thirds, since it lives on large batches.
**We kept 20 ms, so the target is still missed, here at 5 to 43 times.** The next design to try allows the short time only while a server has lately seen a light link, so that a flood that is alone keeps its rate.

## Large fleets

Simulated, with one loop a server. Each figure is one seed.

| | Result |
|---|---|
| 320 clients keep 300 writes open at 2 servers, seeds 1 to 6 | None failed |
| They keep 600 open at 100 servers, seeds 1 and 2 | 0.21% and 0.19% failed |
| A flood of 500 B: the light writer's p99 with 9, 36 and 100 servers | 178, 227 and 3,343 ms. Goodput is over 100% |
| A flood of 20 KB, with 9 and 36 servers | 261 and 1,043 ms. Goodput is 98% or more |
| The same with 100 servers | **It collapses:** 32% of the goodput, 1,595 unknown outcomes, and no recovery 10 s later |

A window holds at least one write, so a fleet of more than 23 exceeds the budget with values of 20 KB. We take the collapse to be [the old one](a-flood-that-fills-every-window.md#the-collapse), but did not trace it.

The light writer's second is the queue's whole wait. In a large fleet each of the flood's links offers so little to one server that `Ranks` can hardly tell the light one from them.

| `Ranks`, with 36 servers and 20 KB | Light p99, ms | Equal writers that failed, with 600 open |
|---|---|---|
| A memory of 4 s, and light below half of the typical: shipped | 1,043 | 0 in the first table |
| Light below the typical | 402 | 0.14% |
| A memory of 16 s | 628 | 0 |
| 16 s, and light below three quarters | 337 | 0 |

With 9 servers of one loop and 36 of eight, the last row's p99 was 131 and 137 ms for 500 B, against the shipped 178 and 182. For 20 KB it was 302 and 227, against 261 and 371.
So it looked right, on one seed and with equal writers at two servers.

We later tried each constant by itself, on more seeds and with equal writers at more servers. Those were 320 clients with 600 writes of 20 KB open, and the table has the mean and the worst of six seeds.

| Memory, s | Light below | Light p99 at 36 servers, seeds 1 to 3, ms | Equal writers that failed: 36 servers | 100 servers |
|---|---|---|---|---|
| **4** | **A half** | 1,043; 2,056; 4,789 | 0.37%; 0.60% | 0.17%; 0.29% |
| 8 | A half | 1,151; 768; 578 | 0.47%; 0.82% | Not run |
| 16 | A half | 628; 565; 562 | 0.57%; 0.94% | 0.22%; 0.37% |
| 4 | Three quarters | 776; 454; 490 | 0.68%; 1.33% | 0.25%; 0.33% |
| 16 | Three quarters | 337; 414; 572 | 1.17%; 1.52%, of three seeds | 0.41%; 0.50% |

**It is a trade, and we kept the first row.** Whatever helps the light writer also lets chance pick some equal writers as light, and the others then wait out their second. No row comes near three times the light writer's own p99, and the last three miss the 0.5% for refusals at 36 servers.
By reading, a longer memory has a further price that these trials do not show. A head start grows by only a second each second, so a light writer that was there before the flood would need four times as long to earn its extra room.
The shipped row is itself over 0.5% in two seeds of six at 36 servers, and in one of three at 9 servers.

## Wrong guesses

- **That the budget alone would serve a large fleet.** At 100 servers a window holds one write and a commit takes 400 ms, so the third write in a line was refused, and came back at the line's end. The longer wait cured that, and not the window.
- **That a decaying count of committed bytes would do as the window.** It forgets within a few round trips, so each burst would begin again at one write. The window changes only on an answer instead.

## Tests that changed

`WriteWindowTest` asked for 50 ms of queue at any speed of storage, and that a surplus close the window to under five writes. Those were the old rule's own figures, and the second was the bug. It now asks for 20 ms and the budget, within narrower bounds.
The test of a surplus is back with its old bounds, for one server of 20. Its writes are now replaced as they end, as waiting writes do. If all end at once and none waits, the new rule reopens to 9 writes in that time, where the old one passed 30.
`FanOutTest.theQueueAfterAStallMostlyDrainsAtOnceAndNeverLasts` failed at seed 4 on one draft. It passes on the final one, whose events are drawn differently. We have not compared how often a seed fails with the old rule and the new.
