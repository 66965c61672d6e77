# `TRUNCATE` of a detached partition held up fronted commits

Status: fixed. Tests: `truncateOfADetachedPartitionEndsNoGeneration` and `truncateEndsTheGenerationIfTheSnapshotHidesThatThePartitionIsAttachedAgain` in `DdlTest`, and the model `front-ddl`.

An independent test gave a detached partition to another role. Each `TRUNCATE` of it emptied the cache and held up commits for 2.3 s. `DETACH` removes the row trigger, but leaves the one for `TRUNCATE`.

The trigger now asks whether the table's root still has the fronted name. It asks the latest catalog, since an old snapshot may hide that the table is attached again. We did not drop the trigger at `DETACH`: a table that was renamed away has the same trouble.

It still takes the lock under which no generation opens, since the root may get the name back. So tables that are out of memory return only once that transaction has ended.
