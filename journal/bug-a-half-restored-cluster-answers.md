# A cluster that was half restored answered "absent"

Found by a model that listed the manual's caveats. While `restore` ran, or after it had stopped, an application could read a grant without the denial that goes with it.

**Cause.** `restore` was just another client, and the cluster knew nothing of it.

**Fix.** The controllers keep one more fact: that a restore has begun and not finished. `restore` sets it, waits until every cache server with a lease has said that it goes by it, and clears it after the last key.
Such a server refuses reads, listings, scans and writes to every client but the one that `restore` names, in linked mode too, and extends no lease on a client's copies. No message is sent while no restore is unfinished.

`backup` refuses too, and `status` reports it. If a write of the restore meets a value, it compares the whole cluster with the backup before it clears the fact.
`restore --abandon` clears the fact without the rest, and every refusal names it.

**What failed.** The first version let writes and scans go on, since the restore needs both. An application's delete of a key that was not yet restored was then acknowledged and undone, and an export passed for whole.
Telling the restore by its right `admin` fails where there are no users, so it goes by its client's name. A relayed write arrives under the relay's name, so the restore must reach each cache server itself.
The first run also showed that the client dropped the cause of a refusal that covers a whole read.

| Option | Verdict |
|---|---|
| A reserved key that servers poll | No format changes. But a server that cannot read it must either answer, which is the bug, or refuse, which lets one storage group stop all reads |
| Restore straight into storage, with no cache server | The servers would still answer from storage, and each store needs its own way in |
| A field in each renewal | It changes every session's messages for a rare event |

**What is left.** Before `restore` begins, the new cluster is empty and says so. Nothing tells it from a cluster that is meant to be empty, so applications must still be kept away.
A server that has lost its lease and hears no controller misses the fact, and so do controllers that are rebuilt by `recover`. `UnfinishedRestoreTest.aServerThatWasCutOffBeforeItBeganRefusesToo` is expected to fail.
Such a server goes on saying what the empty cluster said before. To wait for every server that ever had a lease would let a dead one block the restore, and was not tried.
A copy that a client leased before the restore began answers until that lease ends. `LinkedModeIT` once met what we took for one, and was then let wait 30 s for the refusal.
A model that checked the changed tests saw that this would pass local hits too. Its client now keeps no copies, and the very next read must be refused.

**Tests.** `HalfRestoredIT`, `UnfinishedRestoreTest`, `RestoringSnapshotTest`, `WholeJobIT.aHalfRestoredClusterIsNotBackedUp` and `LinkedModeIT.itsOwnHitsStopWhileARestoreIsUnfinished`.

**Cost.** `restore` needs the right `admin`, and the controllers. Each request tests one more flag. The controllers' log has one more command, and their snapshot has format 4 while a restore is unfinished.

## A server that restarts meanwhile

Found by a model that tested the fix, and open. A cache server and the controller were restarted during an unfinished restore, and reads gave "not found" for about half a second.
A new process takes clients once it knows the cluster's id, and reads from storage with no lease, but hears of the restore only with its welcome.

A server that has never been welcomed could refuse. That changes every start, and there was no time to run the fault scenarios on it. `UnfinishedRestoreTest.soDoesOneThatRestartsAndHasYetToBeWelcomed` is expected to fail.
