# After a moment of full heap, a client serves a revoked value for good

Found by a model that tested the client inside an application. The heap was full for half a second while 40 leased keys were overwritten. Up to 6 of them still read as before, 15 s later.

An `OutOfMemoryError` dropped the rest of one read's frames. The handler logged before it marked the link as ended, and the logging failed too, so the link lived on with a gap.
The server outwaited the lease and forgot it, and its next reply renewed all the link's leases.

There are two fixes, and either is enough:
- `Ending` sets a flag before it allocates anything, and delivers nothing after it. Each later use of the link tries again to end it.
- Replies and recalls say how many recalls came before them (R6). A client that has handled fewer closes the link.

| Option for the second | Verdict |
|---|---|
| A marker message after each recall | It can be lost with the recall |
| A count in replies only | Our first version. An acknowledgement covers all earlier recalls, so that of a later one let the write through while the lease still ran |
| A count in replies, and a recall's place in its frame's call number | Chosen |

A `SharedValue` has no count, and so no longer extends leases.

Tests: `OutOfMemoryTest` for the link, `ReadLeasesTest` for the count, `BUG_RECALLS_UNCOUNTED` in `model/read-leases.pml`, and `FullHeapTest`.
Cost: 10 bytes on each reply of a link that has carried a recall.
