# A commit that turned asynchronous late was read after a crash had lost it

Status: fixed. Tests: `aCrashLosesNoCommitWhoseValueMayBeKept`, `soDoesThatOfAWriterThatTurnsAsynchronousAfterItsDrop` and `theRelayFlushesTheLogOfAQuietDatabase` in `RestrictedWritersTest`, and the model `front-standby`.

An independent test turned `synchronous_commit` off after `SET CONSTRAINTS ALL IMMEDIATE`, and after a concurrent refresh. It crashed the database, and then read the lost commit. A user's deferred trigger that runs after ours can do the same.

We looked at the setting when the keys were dropped, and PostgreSQL looks at the commit. No code of ours is sure to run last, so the probe now trusts no writer.
A value is kept only once the primary has flushed the log as far as it was written at the key's first fill. The sequence that switched this on is gone.

That alone would keep keys out of memory for up to 15 s in a quiet database, after any record that no commit flushes, such as a page that a read has pruned. So the relay, about twice a second, commits a `setval` if the log's end is not flushed.

| Options that we did not build | |
|---|---|
| The fill itself flushes the log | Each miss on a busy database would be a write, and wait for the disk. |
| Force the commit to be synchronous | PostgreSQL does so for one that deletes a file. That takes an exclusive lock and a new file for each commit. |
| A cursor `WITH HOLD`, which runs after all triggers | A transaction that has one cannot be prepared, and a restricted operation cannot open one. |

## Cost

While the database writes anything, a key takes at least two misses to enter memory, as it already did with a standby. The relay's commits take a transaction id and a flush each, and stop when the log does.

## The tests

`itsCommitWaitsForTheDisk` was expected to fail. It asked that the setting be `local` after a refresh, which safety no longer rests on. Its statements are now the first case of the test that crashes the database.
`LostCommitsTest` judged one fill by itself, which any unflushed record now decides. It judges a second fill by the first, as a server does.
Our first cases used a plain refresh, and passed without the fix: that deletes a file, so its commit is always flushed.
