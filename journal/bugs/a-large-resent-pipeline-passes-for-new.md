# A resent pipeline that arrives in pieces can undo a revocation

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that tested the gateway's fixes.

ioredis sent a small `SET` and then one of 1.5 KB or more. The replies were lost, an administrator revoked the grant, and the client sent both again, to the same gateway. The grant came back in 4 of 4 runs.
The gateway has to be over a minute old, since in its first minute it holds a first write for 50 ms.

## The cause

A write that was not its connection's last counted as resent only if another command waited behind it when it started. A read ends after as little as 1 KiB, so the first write started alone.

## The fix

What tells a resend from a program that repeats a write is that the resend goes on without a reply. So the gateway withholds the reply: a first write that an ended connection had made waits for as many commands as had followed it there, for 0.4 s at most.
If a command is half there by then, or the gateway has stopped reading, it counts as resent.

| Option | Verdict |
|---|---|
| Read more at once | Moves the threshold |
| Count an unfinished command as one that follows | Misses a cut between two commands |
| Count every such write, whatever follows | Fails each job that waits for its replies, and repeats a write whose key has changed |
| **Wait for what followed** | Chosen. Such a job loses 0.4 s |
| Demand all that followed, of every library | Lettuce leaves out commands that were cancelled or timed out, so its resend would pass for new. Only ioredis, which resends all, is held to this. That mends its job that overwrites its own first write |

A connection also kept only 16 writes. It now keeps all that are among the gateway's last 10,000 too, which bounds the memory for any number of connections. Those count only with all that followed them, or a restarted service would often meet one by chance.
They are stored apart after the break, so that one loader does not push out the last writes of all others.

**Costs.** A program that ends with no `QUIT`, over 250 ms after its last write, and within a minute sends the same pipeline again after its keys have changed, sends exactly the bytes of a resend. It got `UNKNOWN` for a small pipeline, and now does for a large one too.

**Still open.** A resend that pauses for 0.4 s between two commands sends what a waiting program sends, and no limit that leaves that program an answer can tell them apart (`orToBegin`). And memory ends somewhere (`howeverLongItIs`).

Tests: `LostRepliesTest.whereverItIsCut`, which cuts four pipelines at every byte, `norDoesAPipelineThatIsTooLargeToArriveAtOnce`, `soIsALongPipeline` and `soIsOneThatOverwritesItsOwnFirstWrite`.
