# A transaction whose null was lost committed without its `WATCH`

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that tested the clients. ioredis sends `MULTI`, a grant and `EXEC` in one piece. The answer is null and is lost, and ioredis sends all three again.
After a restart, at another gateway, or on a young connection, they committed and undid the revocation: the mark went as soon as `EXEC` had run.

| Option | Verdict |
|---|---|
| Keep the mark until the next command | A next command does not show that the reply arrived. And an idle pooled connection would hold a broken watch against all new ones |
| Keep every mark for a minute | Each new connection would read thousands |
| **Keep the mark of a failed `EXEC`, for the same commands only** | Chosen. A connection has one at most, until its next watch has ended, or `QUIT`, or a minute after its end |

It costs one more commit for each such failure. A transaction that committed keeps no mark, so its resend is [a resent write](redis-client-resends-a-write.md) like any other.
One whose `MULTI` was answered before more had arrived keeps [a narrower mark](a-large-transaction-passes-for-new.md).

The same model asked whether `REFUSED` and `EXECABORT` keep the mark too. They do (`soDoesOneThatWasRefused`, `soDoesOneThatWasAborted`), with one exception, which was mended later.
Of a command for which the gateway had no memory only the name is left, so the mark's hash lacked it, and the resend passed for other commands (`soDoesOneThatWasAbortedForLackOfMemory`).
Such a mark could count for all commands, but an idle pooled connection would then hold it against every new one. So it counts for commands with the same names, in the same order.

Tests: `ReconnectTest.aTransactionWhoseFailureWasLost...`, and `BUG_FAILED_EXEC_REMOVES_MARK` in `model/marks.pml`.
