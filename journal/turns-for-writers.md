# Turns for writers

Evidence: `bin/simulate overloads --trial WRITE_FLOOD`, `OverloadTest`, `WriteWindowTest`, `verify surplus`, and the rig of [real processes](misses-that-collapsed-storage.md).

## The problem

Beside 40 clients that flooded it, the rig refused a third of a light client's writes, and took 7 s for the slowest of the others. The gate never went below 4 MiB for each server, which over nine servers is seconds of small writes.
Behind it were queues in the order of arrival, and a window for each loop. In the simulation, five times the capacity left 29% of the goodput and 6,944 unknown outcomes.

## The design

Each server has one `WriteWindow` for each storage group, on both stores. It replaces the gate's moving limit, and the store's second queue for [writes in a hurry](bug-overload-fails-more-than-the-surplus.md#writes-in-a-hurry).
In the same simulation no light write then failed, goodput was 102%, and no outcome was unknown.

| Question | Options | Why |
|---|---|---|
| Where does a write wait? | At the store; or **before it claims its keys** | At the store its keys are marked, so their readers wait too. Before the claim it is like a write that is slow in the network, and no rule changes |
| What counts against the window? | All that has begun; or **what is at storage** | Writes that wait for a hot key or a move would fill it. The price is that checked writes can overshoot it once |
| Who goes next? | Round robin; or **the link that has offered the least** | With 600 links a round takes seconds. A write's rank is its arrival plus 4 s times the logarithm of its link's recent bytes. That needs no state for each group, and keeps each link's order. With 1 s, a light writer's chance bursts ranked it among the flood, and its p99 was 1.5 s |
| What delay does it aim at? | A fixed one; or **60 ms over twice that of a write with no queue** | A fixed aim would starve a distant or slow disk, which commits large batches as quickly as small ones |
| When is a write refused? | **After 500 ms, if the group commits others** | A group that commits nothing is out. Calling that overload would close the client's window for the whole link |

## Wrong guesses

- **That the store's own window could go.** A write in doubt is resent, and only the store knows that the first copy is still in a connection's buffers. `StorageStoriesTest` failed at once. It stays as `SendWindow`, so writes still pass two windows.
- **That any write in a small window shows the base delay.** At the onset of a flood the thirtieth write already stands in a queue, so the aim was too high for the whole flood: 26 of 100 light writes committed. Only a write with next to nothing ahead counts now.
- **That the gate needed only its limit on memory.** A flood of small writes then left no room for a value of 16 MiB. And a fixed limit on small writes refused a long line for one hot key. The limit now holds only while a window is full.

## What is left

- A window never falls below 32 KiB, so storage's queue still grows with the fleet. That is why the light writer misses 250 ms where storage is very slow.
- A client lets a write wait for half of its timeout, so the flooders' own backlog lasts 5 s beyond the flood, and longer while they go on writing.
