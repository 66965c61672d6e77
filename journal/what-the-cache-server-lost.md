# Removing the rehearsal and the shortcuts by slice

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: arithmetic for the target.

Both were tuned on two or three servers and 1,024 ranges. The target has over a hundred servers and 64,000 ranges.

## The rehearsal

A server that joined first ran 3 s of made-up traffic, through a fake controller, store and client: 590 lines that shipped in every server.
Its [evidence](warming-up.md) was two joins each way, confounded with a cheaper hand-over. At the target a newcomer serves under 1% of the keys. It still starts cold, as the first servers of every cluster always did.
We did not time a join with and without it, so small clusters may have lost that gain. Nor did we try the JDK's ahead-of-time cache again in its place.

## The shortcuts

Two lock-free arrays named the tenure and the key set of each slice that no range boundary cuts. There are 4,096 slices, so at 64,000 ranges they were empty, and each hit looked there in vain.
They had brought [one stale hit and one race](a-flat-server.md) while they were built. At 1,024 ranges, they and one other change had taken lookups from 25% of the server's time on `permissions` to 19%, and gained nothing on `catalog`.
We did not measure their removal. Small clusters now take the path that the target takes.
