# A client does not find a way that exists

Found by models that tested the client, the gateway and changes of membership.

| How it showed | Cause | Fix |
|---|---|---|
| One gateway was cut from one owner, and its writes failed for all 75 s | Only reads had a way round | Writes go through another server (C11; [the options](../writes-round-a-cut-link.md)) |
| A writer was refused for 68 s by an owner that was cut from the controllers | That server was its source of maps, and answered with a frozen one | A refusal, or a second of `locate`, makes it ask another server's epoch |
| An idle gateway thread knew only servers that had since been replaced | A source that closed was replaced only for a waiting call | It is replaced when idle too, with one attempt every 250 ms |
| A linked cache's `ownerOf` named its stopped server for good | It always read that server's map | Without a lease it asks the client |
| A server that was cut from storage cost a scan 2 s a page | Pages went to any server | A page goes first to an owner, which such a server soon is not |
| A write of 1 MiB kept all reads at a paused owner for 2 s | Any large value put off the verdict of silence by 2 s | A write puts it off by its size: 125 ms for each MiB |

A client that had been idle also sent its writes to an owner that was paused long ago, and all ended as unknown. [Deadlines](a-late-write-undoes-a-later-one.md) cured that: such a write first needs the owner's time.

Tests: `WriteStoriesTest`, `WritesTest`, `ReadsTest` and `LinkedModeIT`.

We also tried the last rule for large reads, and took it back. A busy server can be silent while it copies others' large values, and each reader that gives up on it makes a backup fetch the value from storage.
Progress on the socket would not tell the two cases apart either. So the verdict still waits 2 s, but from the usual time the link is *mute*: listings go to backups, and keys are asked of both.
Such second reads were limited to one key in twenty. That limit is now lifted, and the one on second reads in vain stays, which is what a crowd on one large value runs into. At most 256 are open at once.
