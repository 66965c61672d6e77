# Other DDL failed beside `front setup` or the last `front remove`

Status: fixed in part. An independent test ran DDL on unrelated tables all the while. It failed in three ways, and each can be repeated afterwards.

| Cause | Test | |
|---|---|---|
| The event trigger waited for a lock, and then found no schema. | `otherDdlMayWaitForTheLastRemove` in `DdlTest` | Fixed |
| The event trigger and `DROP SCHEMA` lock our objects in opposite orders. | The two `otherDdlDoesNotDeadlock` tests in `DdlTest` | Fixed |
| The event trigger of 0.4.0 is running while setup drops its objects. | The two `otherDdlMayWaitFor` tests in `UpgradeTest` | Fixed, unless setup runs inside a transaction |

The trigger now returns if both schemas are gone. To catch the error in every case would have let a user rename our schema, after which DDL would go unseen.
Setup and remove now lock `open_ddl` before `DROP SCHEMA`, and the event trigger takes that lock first. Setup lets go of all its locks whenever it has to wait.

The trigger of 0.4.0 wakes from its lock with plans for objects that are gone. To keep those objects would have meant keeping them for ever.
So setup first commits a small change to that trigger: it waits for a table's lock, and then looks whether its format is still there. Setup stays one statement, and skips this inside a caller's transaction, which it must not commit.
Our first two versions still failed in a new session, which waits for the table while it compiles a variable of the table's type.

From reading, one window is left. DDL that enters the event trigger at the very moment at which setup or remove commits may find a function gone.

A later independent test found that `DETACH PARTITION CONCURRENTLY` still failed beside the last remove. It waits for the same lock in another event trigger, which we had overlooked, and which now has the same handler (`aConcurrentDetachMayWaitForTheLastRemove` in `DdlTest`).
