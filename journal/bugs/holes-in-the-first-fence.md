# Holes in the first version of the fence

Status: fixed, but for the last row. Tests: `FormerPrimariesTest`.

An independent test tried [the fence](../the-successor-fences.md) on real processes before its release.

| What it found | Cause | What became of it |
|---|---|---|
| On an unreleased successor, DDL on a paused table committed, and 827 reads were stale | The event trigger waited only where it would close the generation. A paused table has no shape, so none changed | It waits before it compares shapes (`aTableThatIsReadFromTheDatabaseIsFencedToo`) |
| So did writes to a partition that was added during the pause | The same early return left it with no trigger for statements | It gets one (`aPartitionThatIsAddedDuringAPauseIsFencedToo`) |
| Between `front setup` and `front add`, a restart made `ALTER TYPE` fail for good | No server releases a database before its cluster fronts anything | DDL waits only while a table is fronted (`withNoTableFrontedNoDdlWaitsButTheLastRemoveDoes`) |
| After a blue/green switch, the subscription that keeps blue up to date failed | Blue's release had been taken back | A subscription may write such a database. No test has one there |
| The subscription of a green that began as a copy of the disk fails | It looked like a promoted subscriber, whose rows no cache would see | The event trigger notes a subscription that is made on an unreleased database. An inherited one still waits (`SubscribersTest`) |
| After a restart, the application's pool took every connection, and all writes failed | A release needs a login | A writer that the fence fails in a full database loses its connection. In the test's script five did, and writes were back within 18 s of the restart. It is a race with the pool, so the manual also says to keep connections free (`aWriterGivesUpItsConnectionIfTheDatabaseHasNoOther`) |
| The upgrade's `front setup` released a running green, and 60 reads were stale after the switch-over | A database with no fence was always released | Not if it is a subscriber with fronted tables and no relay (`SubscribersTest`). Any other copy looks like a primary whose cluster is down, so the manual says to restart it |
| `COMMIT PREPARED` on an unreleased successor left 1,359 reads stale | It fires no trigger | Open, marked, and in the README |

We also found by reading that a server closed its lease's session when it saw an heir, and so could no longer retire the predecessor. It now keeps that session.
