# A backup went on in the next cluster, and saved half a restore

Found by an independent test of 0.5.0.

**How it showed.** A backup of a local cluster was suspended. The nodes were emptied, and a restore got half done. The backup resumed, copied the closed cluster under the old one's id, and exited with 0. The next restore took it, and had half of the keys.

**Cause.** A command with `--dir` read the id on the folder's disks every second, and moved its links to whichever it found.

**Fix.** [No process changes its id](../nothing-follows-a-restore.md), so a backup, an export and a load fail once their cluster is gone.

**Test.** `OwnClusterIT.aLongJobStaysWithItsClusterThoughTheFolderComesToHaveAnother`.
