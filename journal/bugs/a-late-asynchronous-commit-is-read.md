# A commit that turned asynchronous late was read after a crash had lost it

Status: fixed. Tests: `aCrashLosesNoCommitWhoseValueMayBeKept`, `theValueOfAWriterThatTurnsAsynchronousAfterItsDropWaitsForTheDisk` and `aFirstFillMayBeKeptBesideOtherWrites` in `RestrictedWritersTest`, and the model `front-standby`.

An independent test turned `synchronous_commit` off after `SET CONSTRAINTS ALL IMMEDIATE`, and after a concurrent refresh. It crashed the database, and then read the lost commit. A user's deferred trigger that runs after ours can do the same.

We looked at the setting when the keys were dropped, and PostgreSQL looks at the commit. No code of ours is sure to run last, so the probe now trusts no writer.
A value is kept only once the primary has flushed the log as far as it was written at the key's first fill. The sequence that switched this on is gone.

If it has not, the probe sets a logged sequence, so that the fill's own commit flushes the log before the server sees the answer. In a read-only database that fails, and the value waits for a later fill.

At first we left the flush to others, and had the relay make one twice a second. An independent test showed what that did beside any other writer: no first fill was kept.
A working set of over 8,192 keys a shard never entered memory, since each first sight was forgotten before the second, and a snapshot of 300 cold keys timed out.

With a standby both remained, as the same test showed beside 200 asynchronous commits a second, which 298e35fa bore. The standby is asked before the fill's flush, so it never has the log as far as it is written.
So after its commit a fill now asks the same session again, for up to 20 ms. A drop still voids it meanwhile, and only a reported position counts. Once a wait has been in vain, no fill waits until the standbys have that position, so a stalled one does not hold the four readers (`aFirstFillWaitsForAStandbyButNotAgainForOneThatStalls` in `LostCommitsTest`).
A third test put the standby 30 ms away. It got each position just after the wait, so nearly every miss waited in vain, and the median rose from 5 to 26 ms. Each wait in vain now doubles the number of batches that skip it, up to 255 (`StandbyWaitTest`). The median is then 4.5 ms, in one run.
A standby that is always more than 20 ms behind still has both effects. To hold a fill's value until a later probe shows it there should mend that, and we have not tried it. `UnreplicatedTest.aKeyIsKeptAtItsSecondMissThoughManyKeysAreReadInTurn` is expected to fail.

| Options that we did not build | |
|---|---|
| Force the commit to be synchronous | PostgreSQL does so for one that deletes a file. That takes an exclusive lock and a new file for each commit. |
| A cursor `WITH HOLD`, which runs after all triggers | A transaction that has one cannot be prepared, and a restricted operation cannot open one. |

## Cost

While the database writes anything, a batch of misses takes a transaction id and waits for one flush, and up to 20 ms for the standbys. Such fills also find each other's records unflushed. Hits cost nothing more.

## The tests

`itsCommitWaitsForTheDisk` was expected to fail. It asked that the setting be `local` after a refresh, which safety no longer rests on. Its statements are now the first case of the test that crashes the database.
A test in `LostCommitsTest` took `written` for the flushed position, and so could no longer fail. It now asks the database.
Our first cases used a plain refresh, and passed without the fix: that deletes a file, so its commit is always flushed.
