# `REASSIGN OWNED` can deadlock with a writer of a fronted table

Status: open. Test: `reassignOwnedDoesNotDeadlockWithAWriter` in `AdministrationTest`, which is expected to fail.

An independent test found it. `REASSIGN OWNED` locks the role's relations one by one, and ours before any table that was made after setup. A writer has that table, and then needs ours. One of the two fails, and no read is wrong.

We have built no fix. The command fires no event trigger, so we cannot lock the tables first. A writer that caught the error could not commit, since to end the generation needs the same relations.
They would have to belong to another role, and then need grants, which a restore can lose. A paused table's writers touch nothing of ours.

We looked again, and built none of these.

| Option | |
|---|---|
| Have our relations come last | The command follows the places of rows in `pg_shdepend`, which reuses free space. And each new partition would come later still. |
| The writer outwaits the leases, which the command's locks stop, and commits | The command may then be rolled back, and the generation would go on with the old value. The writer needs a trace in an object of the guard's, and a timeout on each lock of each commit. That is a second way to commit, with a safety argument of its own. |
| Our relations belong to a role of their own | A dump has no roles, so it would no longer load into another server. |

The same deadlock meets any writer whose trigger or foreign key uses an older table of that role.
