# A restore exits with 0 and keys are missing

Found by models that tested the operator's tools and read others' bug reports.

| How it showed | Cause | Fix |
|---|---|---|
| A lost cluster is rebuilt, the daily backup runs first, and `restore` loads 0 of 500 keys | Any cluster could add the folder's last backup | `backup` refuses a folder whose last backup is another cluster's, until a restore from it has finished there. `restore` asks for `--number` if the last backup is empty and an earlier one is not |
| A restore is killed, the backup runs, and `--resume` ends with 702 of 40,000 keys | The same | The same. If the cluster kept its id, the folder cannot tell, so `--resume` asks for `--number` when the last backup is the cluster's own |
| The cluster is created anew during a restore, which ends with 33,780 of 40,000 | A client follows its cluster's successor, and the writer repeated its writes there | Every command's client is fixed to one id (`onlyClusterId`). That covers `import`, `export` and `list` too |
| Later backups built on a values file with a flipped bit | Only its size was checked | Its SHA-256 is checked, and the part is copied afresh |

Tests: `WholeJobIT.aNewClusterTakesNeither...` and `PartCopierTest.aLayerWhoseValuesHaveRottedIsNotBuiltOn`.

## Options

- Comparing the cluster's id at the end of a job needs a node that answers then, and with the controllers down an import must still succeed. A fixed id needs no question, and the mechanism was there for nodes with a disk.
- A mark of an unfinished restore inside the cluster would also keep applications out. It needs a new record in both stores. It was [built later](a-half-restored-cluster-answers.md), in the controllers.
- The note in the folder belongs to the backup that was last at the time. So a rehearsal cluster loses its right to add backups as soon as the real one adds another.
- [a-backup-that-hides-another](../a-backup-that-hides-another.md) has the options that refuse by size.

## Cost

An incremental backup now reads the whole earlier backup from its folder. At 6 TB that is far longer than the copy itself. We did not time it.

Our first version did that inside each part's copy. A model that tested the fix slowed the folder's disk: the reading counted as storage's silence, so the first failure of a node ended the backup. It now comes before the backup has its instant.

`--resume` waits out its `--timeout`, 30 s by default, since a killed run's writes may still be in the network.
