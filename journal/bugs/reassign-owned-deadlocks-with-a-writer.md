# `REASSIGN OWNED` can deadlock with a writer of a fronted table

Status: open. Test: `reassignOwnedDoesNotDeadlockWithAWriter` in `AdministrationTest`, which is expected to fail.

An independent test found it. `REASSIGN OWNED` locks the role's relations one by one, and ours before any table that was made after setup. A writer has that table, and then needs ours. One of the two fails, and no read is wrong.

We have built no fix. The command fires no event trigger, so we cannot lock the tables first. A writer that caught the error could not commit, since to end the generation needs the same relations.
They would have to belong to another role, and then need grants, which a restore can lose. A paused table's writers touch nothing of ours.
