# A cluster that was half restored answered "absent"

**Outdated.** No live cluster is closed any more: see [a cluster opens once](../a-cluster-opens-once.md). Most tests named below went with that. `OpeningTest` and `ClosedClusterIT` test the new rule.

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
`LinkedModeIT` once met what we took for a leased copy, and was then let wait 30 s for the refusal.
A model that checked the changed tests saw that this would pass local hits too. Its client now keeps no copies, and the very next read must be refused.

**Tests.** `HalfRestoredIT`, `UnfinishedRestoreTest`, `RestoringSnapshotTest`, `WholeJobIT.aHalfRestoredClusterIsNotBackedUp` and `LinkedModeIT.itsOwnHitsStopWhileARestoreIsUnfinished`.

**Cost.** `restore` needs the right `admin`, and the controllers. Each request tests one more flag. The controllers' log has one more command, and their snapshot has format 4 while a restore is unfinished.

## Those who had not heard

A model that tested the fix restarted a cache server and the controller during an unfinished restore, and reads gave "not found" for about half a second.
The fact lived in the controllers' log and reached servers by their sessions, so whoever lacked either went on answering.

| Who | Fix | Test |
|---|---|---|
| A new process, which reads from storage before its welcome | It refuses as unavailable until then, so clients go to a backup or try again | `UnfinishedRestoreTest`, `RestoreHoldTest` |
| A server whose lease had run out | The restore does not begin until a process has joined at its address, or the operator says that it is stopped | `UnfinishedRestoreTest`, `RestoringSnapshotTest` |
| A client's leased copies | A server confirms the fact only a read lease's term after it has stopped extending them | `UnfinishedRestoreTest` |
| Controllers that `recover` has rebuilt | `restore` keeps a hidden key in storage, which a recovery reads once its fence is in | `UnfinishedRestoreTest` |
| A read that was waiting for storage as the restore began (from reading) | It is judged again before its answer | `RestoreHoldTest` |
| A delete during the check of the files, which was acknowledged and then undone (read by a model that worked on the client) | The refusals begin before the check, and end if it fails | `BackupIT` has the failed check, and `HalfRestoredIT` the delete |

The order is: set the fact, write the key, set the fact again. The second request covers a recovery between the first two steps. At the end the key goes first, so it never has a value in a cluster that serves.
A resumed restore still checks first, since `--resume` may have been aimed at a cluster that is in use.

| Option for the server with no lease | Verdict |
|---|---|
| It refuses whenever it has no lease | Reads would fail wherever storage cannot renew leases during an outage of the controllers |
| It polls the hidden key | One storage group would stop all its reads, or it would answer without knowing |
| The restore names it and stops | Built. The operator's word is taken as a count of expired leases, so it covers no server that is lost later |
| The snapshot lists such servers | Every cluster that ever lost a server would write a new format. It has their count already, so after a snapshot is loaded the restore asks without a name |

**What remains.** A server that has left in good order counts as stopped, though its process takes a moment to end.

**Cost.** A restore takes half a second longer, and `--abandon` needs a cache server and the right `write`. A restarted server answers from storage only once a leader has welcomed it. Each frame of a read and each miss tests the flag again.

## An export without a lost group

Found by a model that read the code. With a group lost, `export --without-missing` reads a view of storage, and so passed by the cache servers that refuse during a restore.
It wrote the restored part, and said that only the lost group's keys were missing. It now asks the controllers, as `backup` does, before its wait and again after it. Test: `WithoutMissingIT`.

## Two gaps around a recovery

The model that wrote the last fix listed both, and a story showed each.

- **The hidden key was lost with its storage group.** Rebuilt controllers then opened the cluster, and keys of healthy groups that were not yet restored read as absent. There are now 64 such keys, and any one of them counts.
  One for each group would be exact, but tablets move, and the command would have to know the store.
- **Rebuilt controllers knew of no server from before,** so a restore began while one that was cut off went on answering from storage. A recovery now counts as one expired lease with no name, which the snapshot already has room for.
  Sparing a resumed restore would be wrong for controllers from a copy that was taken before every server had heard.

`UnfinishedRestoreTest` has both. **Cost:** after a recovery, `restore` needs `--lost-servers-stopped`, and the count of expired leases is one higher. `--abandon` needs every storage group. A restored cluster starts with 64 tombstones.

## Four more ways round the refusals

A model that tested the stores found these by reading.

| Way | Fix | Test |
|---|---|---|
| Controllers were put back to a copy from just before the restore. No token had been issued since, so they needed no recovery, and told the servers that no restore was unfinished | The leader puts a new token into storage before the restore may begin (I4). Such a copy then halts, and its recovery reads the hidden keys | `UnfinishedRestoreTest` |
| `backup` took a question that timed out for an earlier release's silence, and saved half a restore. `export --without-missing` never asked | Both look for the hidden keys in the very instant that they copy | `WholeJobIT`, for `backup` |
| After the same mistake, `--abandon` left the hidden keys, so a later recovery closed a cluster in use | It always deletes them | `WholeJobIT` |
| A run whose check failed ended the refusals, though a second run had begun meanwhile | It ends them only if the first hidden key still has the version that it wrote | `WholeJobIT`, for that step alone |

Two runs that begin at the same moment can still end each other's refusals. Closing that needs the controllers to know which run holds them.
Controllers from a copy that was taken during a finished restore refuse clients until `--abandon`. Letting absent keys end the refusals would open a cluster that has lost them.
