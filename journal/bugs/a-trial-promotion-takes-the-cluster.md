# The cluster left a sound primary for a host that was promoted for a trial

Found by an independent test of the fix that leaves a primary which takes no commit. **Fixed in part.** Release 0.4.0 does not have it.

The trial host must be named in the store's address, await no standby, and have every commit. The next acknowledged write is then only on that host. If it is stopped, the cluster refuses reads and asks for `accept-loss`.

| Trigger | Cause | State |
|---|---|---|
| `CREATE INDEX` on the store's table for 10 s | `CommitWatch` took a probe that failed for a lock as one that waits for the standby | A probe that fails before the verdict is due now ends the count. The case now holds on real processes, but has no test in the suite |
| The synchronous standby restarts for 2 s | Too few connected standbys are a stall at once | Open: `PromotionsTest.norWhileItsSynchronousStandbyRestarts` |

We kept the first fix, since without it an ordinary promotion stops all writes while `/health` says 200. Two remedies are untried: give a short quorum the same wait as a probe, or never turn without an operator.
