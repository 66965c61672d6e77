# Turns for writers

Evidence: `bin/simulate overloads --trial WRITE_FLOOD`, `OverloadTest`, `WriteWindowTest`, `verify surplus`, and the rig of [real processes](misses-that-collapsed-storage.md).

## The problem

Beside 40 clients that flooded it, the rig refused a third of a light client's writes, and took 7 s for the slowest of the others. The gate never went below 4 MiB for each server, which over nine servers is seconds of small writes.
Behind it were queues in the order of arrival, and a window for each loop. In the simulation, five times the capacity left 29% of the goodput and 6,944 unknown outcomes.

## The design

Each server has one `WriteWindow` for each storage group, on both stores. It replaces the gate's moving limit, and the store's second queue for [writes in a hurry](bugs/overload-fails-more-than-the-surplus.md#writes-in-a-hurry).
In the same simulation no light write then failed, goodput was 102%, and no outcome was unknown.

| Question | Options | Why |
|---|---|---|
| Where does a write wait? | At the store; or **before it claims its keys** | At the store its keys are marked, so their readers wait too. Before the claim it is like a write that is slow in the network, and no rule changes |
| What counts against the window? | All that has begun; or **what is at storage** | Writes that wait for a hot key or a move would fill it. The price is that checked writes can overshoot it once |
| Who goes next? | Round robin; or **the link that has offered the least** | With 600 links a round takes seconds. A write's rank is its arrival plus 4 s times the logarithm of its link's recent bytes. That needs no state for each group, and keeps each link's order. With 1 s, a light writer's chance bursts ranked it among the flood, and its p99 was 1.5 s |
| What delay does it aim at? | A fixed one; or **60 ms over twice that of a write with no queue** | A fixed aim would starve a distant or slow disk, which commits large batches as quickly as small ones |
| When is a write refused? | **After 500 ms, if the group commits others** | A group that commits nothing is out. Calling that overload would close the client's window for the whole link |

## On real processes

Three storage nodes shared 0.6 of a core, and 40 clients offered 25,000 small writes a second. Three runs each, in turns. The host was busy in the last pair.

| | Before | After |
|---|---|---|
| Light writes that failed, of about 200 | 60; 18; 80 | None |
| Their p99, s | 7.0; 6.8; 7.7 | 0.75; 1.4; 0.68 |
| The flood's commits a second | 5,537; 11,715; 4,662 | 4,093; 3,938; 3,724 |
| Its unknown outcomes | 300 or more; 41 or more; not recorded | None |

So the flood pays a fifth to two thirds of its goodput there. We take it that seconds of queue made larger batches, which a starved node commits more cheaply. A higher floor for the window should buy that back with the light writer's time; we did not try it.
With 16 cores, `verify surplus` committed 99% of its capacity at four times that load, and the light writer's p99 was 134 ms, or 261 ms beside 600 clients. With 12 cores of a busy machine those were 68%, 257 ms and 224 ms.

## Wrong guesses

- **That the store's own window could go.** A write in doubt is resent, and only the store knows that the first copy is still in a connection's buffers. `StorageStoriesTest` failed at once. It stays as `SendWindow`, so writes still pass two windows.
- **That any write in a small window shows the base delay.** At the onset of a flood the thirtieth write already stands in a queue, so the aim was too high for the whole flood: 26 of 100 light writes committed. Only a write with next to nothing ahead counts now.
- **That the gate needed only its limit on memory.** A flood of small writes then left no room for a value of 16 MiB. And a fixed limit on small writes refused a long line for one hot key. The limit now holds only while a window is full.

## What is left

- A window never falls below 32 KiB, so storage's queue still grows with the fleet. That is why the light writer misses 250 ms where storage is very slow.
- A client lets a write wait for half of its timeout, so the flooders' own backlog lasts 5 s beyond the flood, and longer while they go on writing.

## A window that follows the delay

This replaces the aim of 60 ms and the floor of 32 KiB above, and the two points that were left. Its own curve and first size have [changed since](a-flood-that-fills-every-window.md).

We first measured what a queue buys. One cluster had its three storage nodes on one core and 25,000 writes a second offered, and we changed the window's rule every 12 s.

| Window | The flood's commits a second | Light writer's p99, ms |
|---|---|---|
| At least 512 KiB | 6,259; 6,369 | 2,474; 2,490 |
| At least 128 KiB | 6,727; 9,272 | 1,106; 643 |
| At least 32 KiB, as before | 5,612; 5,324 | 848; 541 |
| No floor, halved for each 20 ms | 4,770; 5,149 | 522; 705 |
| No floor, halved for each 12 ms | 5,699; 5,972; 6,482 | 420; 449; 410 |

So we had guessed wrong: seconds of queue buy next to nothing, and goodput varies more from one spell to the next than with the window. Only 128 KiB may gain something, at twice the light writer's time.

The simulation then gave the rest, with nine servers and one seed:

| Step | Light writer's p99 from second 3, ms |
|---|---|
| Before | 1,113 |
| No floor, and a first window of 32 KiB in place of 512 | 913 |
| Halved for each 12 ms. Cuts and gains in proportion had never made servers' shares equal | 1,085 |
| The same on [fair simulated links](what-a-backup-read-costs.md#what-failed) | 349 |
| For each 10 ms, and a writer may exceed the window by as many times as it is lighter than the heaviest that waits | 168 |
| Room for 32 writes until one has waited in vain | 293, and 127 with three servers |

The last step cost the target with nine servers, and we kept it all the same. A delay need not be the writes' doing.
On PostgreSQL, a flood of large misses filled the link that commits share, and 32 KiB held two writes of 20 KB. That, and not the first window of reads as we had guessed, was why a light writer waited 5 s.
Counting large reads for more, alone, left its p99 at 4.8 s. With room for 32 writes it was 0.68 s, and none was refused.
For the same reason, a delay that lasts for 2 s at the smallest window becomes the base.

**The flooders' backlog.** A line of 5 s takes 10 s to clear at half load. Once a write has waited in vain and the line still grows, writes now wait 2 s. The backlog was gone 5 s after the flood in the simulation, and 8 s after it on the rig.
A burst does not count, since its line only shrinks.

**`SendWindow` stays.** `WriteGate` bounds a server's memory, and `WriteWindow` storage's queue. But a write in doubt leaves that window while its bytes are still in a connection's buffers. Each simpler rule for those that we sketched was as long as the class.

**A gentler tail.** With 10 ms all the way down, starved storage on a busy machine committed only about 1,900 writes a second after a flood, of 2,500 that were offered, and refusals went on. Its delay was its own, and had closed the windows.
Below 32 KiB the window now halves for each 50 ms. The delay counts from 1.5 times the base, since with twice the base `OverloadTest` lost 6 of 100 light writes. The simulated p99 is then 237 ms with nine servers, and 109 ms with three.
Those figures depend on the fair links. [Real processes](what-a-backup-read-costs.md#the-targets) miss the 250 ms, and two of three later runs committed less than the old rule did, so the window may cost more than the table above suggests.
On the busy machine, one pair of runs from before this tail had 4,719 commits a second and 1,851 ms with the old rule, and 5,013 and 578 ms with the new.
