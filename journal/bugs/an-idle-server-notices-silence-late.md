# An idle server noticed silent controllers late

Found [while a test was made stricter](eased-checks-brought-back.md#an-idle-server-notices-silent-controllers-late).

**How it showed.** On PostgreSQL, a write that came 1.5 s after the controllers were paused ended as unknown. Its key could not be read until they were back.

**Cause.** A server counted the silence from its own first commit that was not recorded. An idle one had none.

**Fix.** A server reports its mark ten times a second, also if it has not changed. The leader already answered each report, in 0.4.0 too. After three without an answer, the server refuses writes. No answer's truth rests on that count.

In simulation, writes are refused 400 ms after all controllers are paused. If only the leader runs on, it answers until it notices that it is alone: writes were then refused at 700 ms, but not yet at 400 ms.

| Option | Why not |
|---|---|
| Count from a renewal that is not answered | Renewals are 500 ms apart |
| Ask the leader before each commit | It costs each write a round trip, and the controllers can still fall silent just after it |

**Tests.** `DatabaseOutageTest.anIdleServerRefusesAWriteASecondAfterTheyFellSilent`, and the one after it.

**Cost.** Ten small messages a second each way, for each cache server on PostgreSQL.
