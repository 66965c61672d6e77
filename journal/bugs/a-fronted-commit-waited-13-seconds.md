# A fronted commit that waited 13 seconds

Status: the test was wrong, and is mended.

[Cheaper fronting](../cheap-fronting.md) was once taken out again, because `VerifyFrontIT` saw a commit wait 13,155 ms, against its limit of 13 s.
Each run below is `verify front --short --seed 1 --episode no-relay,new-cluster` on four cores.

| | Longest commit, ms | Failed reads |
|---|---|---|
| Without those changes | 9,515; 10,037; 9,911 | 19,000 to 21,000 |
| With them | 12,389; 12,740 | 102,000 to 109,000 |
| With them, but reads do not fail at once in an outage | 12,725; 12,080; 12,468 | 20,000 to 22,000 |
| With them, and the mended episode | 9,563; 9,609 | 138,000 to 140,000 |

**Two wrong guesses.** The first was that readers which now fail at once starved the database. The second was that the writers' back-off made them late for their deadline.
Both looked at `new-cluster`, which had always had the longest commit. But `no-relay` alone gave 12,005 ms.

That episode takes the relay's seat, and means to keep it until a writer has tried three rounds. It told so by the writer's wait event, `PgSleep`.
Since the back-off (b409a4dc), a writer whose gate stays shut waits longer at the gate and does not sleep. Its first sleep was the closing's, after all 10 s of its patience.
So the episode had turned from an outage of 60 ms into one of 10 s, with leases still being given. That costs the promised 12.3 s, and a busy machine added the rest to the closing's 46 naps.

The episode now counts the writer's waits at the gate, in `pg_locks`, and keeps the seat until it has seen a fourth begin. Alone it then gave 882 ms.
A first run, on a starved machine, gave 5,728 ms and one read that timed out.

We could have put a sleep back into the writer for the test to see. But a writer that sleeps can miss its receipt, which the next one in its box replaces.

The test passed with the wrong episode most of the time, 0.3 to 0.9 s under its limit. A hook that waits for a side effect should fail when that does not come, and this one had a second way out: the commit's end.
