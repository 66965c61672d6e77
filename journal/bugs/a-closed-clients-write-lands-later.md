# A closed client's write lands later

Left open by [the fix for late writes](a-late-write-undoes-a-later-one.md). `close()` reported a write in flight as unknown at once, while its owner could still take it up, and so undo a revocation that followed the close.
A command that got a signal did the same.

`close()` now refuses what is unsent, and keeps its links until each write that is out has its answer or has expired (`Closing`). Commands close their client in a shutdown hook.

| Option | Verdict |
|---|---|
| Sleep until the last deadline | 1.5 s for every close after a write, and the outcome is still unknown |
| Tell the owner to drop the link's writes | That message stands behind the write on a stalled link |
| **Wait for the answers, and for the deadline only if none comes** | Chosen. It mostly takes one commit, and the caller learns the outcome |

The wait ignores interrupts, since an interrupt is often why a client is closed. It ends at the write timeout, or at the last deadline if that is later: a write that is at a silent storage has no bound.
Such a write is unknown, and holds its keys' claim, so it lands before any later write or never.

**We wrote here that a killed client has no fix,** for these reasons. Its write may still be in the network, ahead of the news of its death. To the owner it then looks exactly like a live client's write that overlaps the revocation, which must be accepted.
Only a round trip back to the client before each commit would narrow that, and the client could die just after it. Dropping a link's waiting writes when it closes does not reach a write that is ahead of that close. Having the revocation wait out every write that might be on its way would add 1.5 s to each write, since nobody knows which keys a dead client had sent.
The deadline bounds it, and a condition on the version makes it harmless.

That was wrong. It does not matter that the client dies just after the round trip, if the write already holds its place. [Roll calls](../roll-calls.md) close the bug.

Tests: `WriteStoriesTest` and `RealLoopTest`.
