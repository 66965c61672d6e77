# Keeping a Redis client that pauses

This entry describes the tree of 03daedd8, which was never released. All of it ships.

Evidence: `MemoryTest`, and the runs below. It replaces the 0.5 s for readers in [gateway-memory.md](gateway-memory.md).

## The problem

Forty clients each asked a gateway with a 1 GiB heap for the same 16 MB value, and stopped reading for 1 s, as in a collection. A dozen replies filled the memory.
The others were being turned down, so the dozen lost their connections after 0.5 s. A closed connection is the worst answer, since stock clients then send their writes again.

## Options

| Option | Verdict |
|---|---|
| Only wait longer | The dozen are kept, but they take turns of 1 s, and reads that wait for memory have 1.75 s |
| Move unsent replies to a file | It would serve any values. But a gateway has no disk of its own, and the values would lie there in the clear |
| Drop the rest of a reply, and fetch it again by version | A write meanwhile leaves half a reply that cannot be finished |
| Wait 5 s, and let replies share a large value by key and version | Chosen |

A shared value counts in full against each connection, so that a stalled one is still found, and once against the user and the total. It is not shared between users,
or one user's leaving would move the charge to another.

A reader with a full socket was also closed as soon as one more command of its own did not fit its share. That now takes a queue of over 4,096 commands.

## Results, and the price

All forty got their value, with pauses of 1 s and of 4 s. Clients that stall on *different* large values can still fill the memory, and other reads of large values then get
`UNAVAILABLE` for up to 5 s, where they used to wait 0.5 s. Small reads still fit, by the fair share.
