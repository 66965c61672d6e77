# Misses that collapsed storage

Evidence: `ColdKeysTest`, which is seeded; `verify cold-keys`; and a rig of real processes on seven cores of a shared machine.
The rig has nine cache servers of eight loops on three cores, three storage nodes held to 0.4 of one core, 60 clients and 500 moves a minute.
Its readers turn to 60,000 keys that are not cached, in 1,500 queries of ten keys a second. Its figures are from single runs unless several are given.

## The problem

The rig answered 0.6% of the queries in the first 25 s, and none after that, even at half the load. Storage read 3,400 to 5,500 keys a second, and the cache gained 250 to 500.
A fifth of a light writer's writes committed at first. Four things fed each other:

1. Each loop could have 256 reads at each group. The cache's own limit of 128 was none, since a read gave up its place after 100 ms.
2. Storage queued 16,384 keys a group, oldest first, for callers that leave after 2 s and drop a late reply.
3. After 500 ms the owner sent its readers to the backup, which read the same storage for a value that the owner did not get.
4. Every waiting loop asked every member who leads, every 75 ms.

[An earlier entry](a-fleet-that-fell-onto-storage.md) saw this on a large cluster, and named the window and the questions.

## A simulation that can show it

[The last rewrite of flow control](flow-control-for-reads.md) trusted a simulation in which a refusal was free. A process can now be given one core, with prices for messages, bytes and rows (`SimCore`), and a link can be given a bandwidth.
The table has the fills that were kept in a flood of 10 s, as a share of what storage reads for a caller that keeps it just busy. Batches make it over 100%.

| Servers and loops | Flood | Storage is short of | Before | Now |
|---|---|---|---|---|
| 9 of 1 | 2 times | cores | 45% | 104% |
| 9 of 8 | 2 times | cores | 40% | 101% |
| 9 of 8 | 10 times | cores | 3% | 102% |
| 36 of 8 | 4 times | cores | 3% | 100% |
| 9 of 8 | 4 times | bandwidth | 46% | 102% |

Our first core gave the loops turns by tasks. Each reply then waited for a whole chunk of reads, and storage seemed silent when it was not. Loops now share it by time, as threads do.
The harsher core was useful all the same. On it, 288 loops kept only 7% until they searched for leaders in turns and a very late answer cut the window at once, and 72% after that.

## The window

| Option | Result |
|---|---|
| A smaller constant | 32 for each loop still failed for 40 s. The right number depends on the fleet |
| Only storage refuses, while its queue stands, and drops what has expired | Alone it changed nothing on the rig: 0.4% answered. The queue was in sockets and loops, where storage cannot see it. Kept, for a slow disk |
| A window that aims at a queue of 100 ms above the quickest answer, and takes a delay that two cuts have not lowered for the new quickest | Fine in the simulation. On the rig it fell to between 1 and 6 reads, and the cache gained 600 entries a second, or 2,300 with batches and without backups |
| **A window that halves for each 100 ms of delay, from 1,024** | 2,700 a second, and all keys were cached after 22 s, against 35 s. It is also shorter, and needs no estimate of the quickest answer |

We had guessed that storage's delay is its queue. A starved node took 200 to 400 ms for a single read, and about 350 ms for 200, since a read changes threads four times and each waits for the core.
Smaller windows also make smaller batches, which cost more for each key. Any fixed aim below that delay drives the window to one read. A window that is a function of the delay settles wherever the two meet.
The price is a longer queue in an overload: about 350 ms for nine servers at a group that reads 2,500 keys a second, and 800 ms for 600. Writes wait that long too if they share the bottleneck.

A round goes a quarter of the way to the fitting size, on a scale of logarithms, since the delay follows the window and a whole step would swing.
But a round takes as long as the queue. So any one answer also caps the window at eight times what fits its delay.

The loops share the window and not the queue. A reader may share only a question that is sent after it arrived, so its own loop must know when that is.
Permits that come free collect at the first waiting loop until it runs, which keeps batches whole.

`MissGate`, `ReadBudget` and `StalledMisses` are gone as classes, but two of their rules had to stay. An overloaded group turns first attempts away on the link's loop, as
[the goodput of whole queries](where-a-surplus-waits.md) rests on that; it no longer does so for other groups. And an owner that hears nothing at all must still send its readers to the backup (`StorageSilence`).

## What each step gained

Each row is a commit that adds to the one above it. These are three runs of the rig each, on a 32-core machine that ran three rigs and the flood below side by side.
The host was busy during the first run of the first three rows. No read was stale.

| Step | Queries answered in the first 25 s, % | In the next 15 s, % | Entries gained a second in the first 25 s | Hits on other keys, % | Light writes in the first 25 s, % |
|---|---|---|---|---|---|
| Before | 0.8; 1.1; 0.7 | 0; 0; 0 | 390; 498; 378 | 97 to 99 | 18; 19; 14 |
| Deadlines, and refusals at storage | 0.5; 0.9; 8.5 | 0; 0; 40 | 367; 607; 1,523 | 98 to 99 | 17; 26; 39 |
| One window for each group, aiming at 100 ms | 0.6; 12; 29 | 0.1; 100; 100 | 729; 2,291; 2,585 | 99.9 to 100 | 94; 98; 99 |
| Batches | 16; 48; 26 | 100 | 2,330; 2,766; 2,405 | 100 | 100 |
| Overload is not silence | 64; 60; 64 | 100 | 2,720; 2,763; 2,674 | 100 | 99 to 100 |
| The window that halves for each 100 ms, with searches in turns and the cut for a late answer | 87; 92; 74 | 100 | 2,816; 2,722; 2,658 | 100 | 100 |

Calls count in the second in which they end, so a share can pass 100%, which the table cuts off. The entries level off at about 2,700 because all keys are then cached within the 25 s.
Deadlines alone are within the noise, and so are batches, but for the worst run. The three changes of the last row were not timed apart. The light writer's p99 was 0.8 to 0.9 s in the flood, and 8 to 9 s before.

A flood of misses that no cache can hold did not get worse. It had three cache servers with 16 MiB each, 500,000 values of 1 KB, and queries of eight keys from one client.

| Thousands of queries a second | Capacity | Goodput at 1.5 times | At 4 times |
|---|---|---|---|
| Before | 9.8; 10.7; 12.8 | 12.8; 17.0; 13.9 | 10.1; 17.7; 14.8 |
| After all steps | 10.3; 12.7; 12.2 | 11.4; 17.1; 17.9 | 16.7; 19.4; 18.8 |

## Beside release 0.3

The handshake demands equal versions of a protocol, and storage's messages have no optional fields. So the new request has a protocol name and a connection of its own, which is used once it has answered a probe.
A new version would have cut old and new nodes off from each other. The probes back off to 16 s, since each costs an old node a handshake.
A read's timeout is a duration, where a write has [a deadline](../docs/internals/protocol.md) on the server's clock: it only saves work, so it may start afresh on arrival.

## Overload is not silence

- An owner keeps its readers while storage answers or refuses any of its loops. We did not judge each group by itself, as every election would then send that group's readers to backups.
- A loop does not search while the leader answers any loop of its process, unless its own connection has been silent for a second. The loops take turns at searching, and all ask once one has found a leader.
- A miss waits for 6 s while its connection brings other answers, so that a late value fills the cache.
- The controllers ban no server that sheds while most others do. "While the others shed" alone would have spared a server that is cut off, whose readers overload its backups.
  A server reports its shedding as a complaint that names nobody, which old controllers ignore.

## Whose fault a failure is

`verify cold-keys` once failed for one query of 5,000 that had been shed for most of its 5 s, and then reported that its range had just moved. A late read now ends as `OVERLOADED` if overload held it back
for longer than it had left afterwards. Blaming overload for any read that was ever shed would hide an outage that follows.
The window had the opposite fault: in an outage it falls to one read, and those behind that were told of overload. They now get the last read's failure.

## What is left

- Clients sent each key of a flood up to six times, until they [held back whole reads](admitting-whole-reads.md). The rig's cache servers spent most of their three cores on refusals.
- The window also governs reads from PostgreSQL, where `verify cold-keys` [has since run](admitting-whole-reads.md#also-left) with a throttled link. In our one try with too little CPU, the database had 0.2 of a core, and could not carry the writes and moves even before the flood.
  During the flood no query was answered, a tenth of the light writes committed, and 2% of the hits failed. We have no run of the old code to compare.
- The cost to hits is not settled. A request has six more bytes, and its client reads the clock once more. On cores that other work shared, a closed loop gave 250, 270 and 263 thousand queries a second before, and 252, 136 and 210 after.
- PostgreSQL is not told a read's timeout. Its queue is in the cache server, where the window bounds it.
- Pages and versions have fixed limits for each loop, not the window.
