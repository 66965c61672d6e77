# Any user's DDL kept tables out of memory, or ended the generation

Status: fixed in part. Tests: `OtherUsersTest`, `ddlThatDoesNotNameTheTableCommitsWhileNoLeaseRuns` in `DdlTest`, and the model `front-ddl`.

The known issues listed it. No generation opened while any transaction had run DDL, even `DROP TABLE IF EXISTS` of nothing. Under a snapshot from before a migration, such DDL also held up commits for 2.3 s.

To go by the session's role would be wrong, since a function can run DDL with its owner's rights. The event triggers now go by what the command has touched.
A table without our triggers is in no generation, and cannot get them while the DDL holds its lock. An old snapshot may hide them, so there any trigger counts. A third event trigger tells what a command has dropped.
Unrelated DDL thus no longer waits for a closing either.

Two powers are left, each with a test that is expected to fail.

- DDL on a schema, an extension or a composite type still counts, and so does DDL on any table with a trigger or a foreign key above `READ COMMITTED`.
- PostgreSQL takes `ROW EXCLUSIVE` for `nextval` before it checks anything, so a user can hold that lock on our views on purpose. Every other mode that writers could share can be taken or blocked in such a way too.
