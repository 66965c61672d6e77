# While one storage group was lost, nothing could be backed up

Found by a model that reviewed storage. [bugs/a-recovery-never-ends.md](a-recovery-never-ends.md) left it open.

## How it showed

Three of six nodes lost their disks. `backup` refused, and `export` stopped at the first lost key. So an operator had to empty the controllers, the riskiest step there is, with no copy of what was left.

## Cause

A view of the cluster opened only if every position had a leader, and a scan through the cache cannot step over positions.

## Fix

With `--without-missing`, the word that `recover` uses, a view leaves out the groups that have no leader, and names their positions. Both commands read from it.

| What could make it pass for whole | What prevents it |
|---|---|
| A restore | It refuses without the same flag, also with `--check`, and names the last whole backup |
| A restore by an earlier release, which knows no missing positions | Only such a manifest has format 2 |
| `status`, and the alert on old backups | The cluster is not told of it |
| An import | The export has no mark at its end, so it counts as cut short |

We did not fill the hole from the backup before it. The result would be of two instants, and would bring revoked grants back under the name of a new backup.

## Tests

`LostDisksStoriesTest.beforeAnyRecoveryAViewWithoutTheLostGroupHasEveryOtherKeyAndNamesWhatItLacks` and `BackupWithoutAGroupIT`.

## Cost

Such an export needs a backup's rights, and a way to the storage nodes. It also [waits 10 s](a-backup-leaves-out-a-healthy-group.md) before it leaves a group out.
