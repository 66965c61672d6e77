# A resent pipeline that arrives in pieces can undo a revocation

Found by a model that tested the gateway's fixes. **Open: no fix has been tried.**

ioredis sent a small `SET` and then one of 1.5 KB or more. The replies were lost, an administrator revoked the grant, and the client sent both again, to the same gateway. The grant came back in 4 of 4 runs.
The gateway has to be over a minute old, since in its first minute it holds a first write for 50 ms.

## The cause

By reading: a write that was not its connection's last counts as resent only if another command waits behind it (`LastWrites.counts`). A read ends after as little as 1 KiB, so the first write starts alone.
Reading more at once would help only when the bytes arrive together. Counting an unfinished command as one that follows is the next thing to try.

Test: `LostRepliesTest.norDoesAPipelineThatIsTooLargeToArriveAtOnce`, expected to fail.
