# Links to PostgreSQL that never recovered

Found by models that reviewed storage and tested PostgreSQL as the store. Each has its own cause.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A silent connection blocked the writers for a quarter of an hour | A socket times only reads | `TimedSocket` closes itself when a write makes no progress | `SilenceTest` |
| With 75 ms each way, no login ever succeeded | The pool made its 1 s of waiting the login's limit | `Hosts` ignores that | `aRequestOutwaitsALoginThatIsUnderWay` |
| 600 stores that logged in at once failed a tenth of their first writes. That run was not repeated | A request was refused after 1 s without a connection, though logins were under way | It stays queued until its deadline of 3 s, unless a login has failed | The same |
| A read-only primary that was named after a standby was never used | The driver takes it for a standby, and falls back to the first host | `Hosts` tries each, and asks `pg_is_in_recovery()` | `aReadOnlyPrimaryIsFoundBehindAStandby` |
| A `pg_restore` into the live database gave `meta` a second row, and all writes failed | `meta` had no trigger | It has one, and several rows are named as the defect | `aWriteThatBypassesTheCacheIsRefusedByTheDatabase` |
| PgBouncer's transaction mode lost our settings, and gave them to other programs | They were set once for a session | Behind a pooler they last one transaction | `behindAPoolerOurSettingsApplyToOurCallsAndReachNoOtherClient` |
| An `Error` ended a lane's thread for good (read, not seen) | Only exceptions were caught | The call fails, and its connection is dropped, since part of a reply may be unread | `anErrorFailsItsCallAndTheLaneGoesOnWithAnotherConnection` |

**Cost.** Each procedure starts with an empty commit, to choose its isolation level. Behind a pooler each query carries five settings.
