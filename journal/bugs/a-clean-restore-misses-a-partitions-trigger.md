# A restore with `--clean` missed a partition's trigger

Status: fixed. Tests: the two `aCleanRestoreFinds` tests in `RestoresTest`.

An independent test dumped a fronted table with partitions, and then ran `front setup` or made a partition anew. `pg_restore --clean` failed, since it drops each trigger by name, and [an earlier fix](a-restore-of-one-fronted-table-fails.md) had put the partition's id into that name.

Only a restore needs the id, so every other new partition gets the usual name again. We tell a restore by `check_function_bodies`, which every dump turns off. A wrong guess changes only the name.
To give the id to every `ATTACH` would have left the bug to all who make their partitions that way.

A partition that was once restored alone has a second trigger with its id. Setup now makes that again too (`aCleanRestoreFindsTheTriggersOfAPartitionThatWasOnceRestoredAlone`). If the user makes such a partition anew, an older dump still misses that trigger.
