# A transaction whose null was lost committed without its `WATCH`

Found by a model that tested the clients. ioredis sends `MULTI`, a grant and `EXEC` in one piece. The answer is null and is lost, and ioredis sends all three again.
After a restart, at another gateway, or on a young connection, they committed and undid the revocation: the mark went as soon as `EXEC` had run.

| Option | Verdict |
|---|---|
| Keep the mark until the next command | A next command does not show that the reply arrived. And an idle pooled connection would hold a broken watch against all new ones |
| Keep every mark for a minute | Each new connection would read thousands |
| **Keep the mark of a failed `EXEC`, for the same commands only** | Chosen. A connection has one at most, until its next `WATCH` or `QUIT`, or a minute after its end |

It costs one more commit for each such failure. A transaction that committed keeps no mark, so its resend is [a resent write](bug-redis-client-resends-a-write.md) like any other.
Nor does one whose `EXEC` came after `MULTI` was answered, since a library does not send an answered command again.

Tests: `ReconnectTest.aTransactionWhoseFailureWasLost...`, and `BUG_FAILED_EXEC_REMOVES_MARK` in `model/marks.pml`.
