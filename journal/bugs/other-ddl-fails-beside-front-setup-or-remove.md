# Other DDL failed beside `front setup` or the last `front remove`

Status: fixed in part. An independent test ran DDL on unrelated tables all the while. It failed in three ways, and each can be repeated afterwards.

| Cause | Test | |
|---|---|---|
| The event trigger waited for a lock, and then found no schema. | `otherDdlMayWaitForTheLastRemove` in `DdlTest` | Fixed |
| The event trigger and `DROP SCHEMA` lock our objects in opposite orders. | `otherDdlDoesNotDeadlockWithSetup` in `DdlTest` | Open |
| The event trigger of 0.4.0 is running while setup drops its objects. | `otherDdlMayWaitForSetup` in `UpgradeTest` | Open |

The trigger now returns if both schemas are gone. To catch the error in every case would have let a user rename our schema, after which DDL would go unseen.
Locking `open_ddl` before `DROP SCHEMA` may end the deadlock. We have not tried it.
