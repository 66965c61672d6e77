# An accepted loss stopped the cluster again

Found by two independent tests on real processes.

**How it showed.** A cache server was paused. PostgreSQL restarted, and was later restored from a backup. After `accept-loss` the cluster served, until that server woke. Every request was then refused until a second `accept-loss`. No data was lost.

**Cause.** The server asks about the admission under which it last heard the controllers ([H10](a-witness-of-a-database-returns-unheeded.md)). The restore had taken that admission's account away, and `accept-loss` gave up only the latest one.

**Fix.** The leader remembers the marks with which its last 32 admissions ended, and gives up those from the backup's on.

| Option | Verdict |
|---|---|
| Give up every admission between the backup's and the latest | A restore takes tokens back, so one of them may be from a history of which the operator was never told |
| Keep the marks in the controllers' snapshots | A new format, to spare a rare second command |

**Tests.** `HistoryTest.anAcceptedLossStaysAcceptedIfTheDatabaseHadRestartedBeforeItWasRestored`.

**Later.** A change of leader brought the second stop back. We took the new format after all: the marks are part of the controllers' state, and of their snapshots once the cluster's version is 0.5 (`oneAcceptanceCoversTwoAdmissionsThoughTheLeaderHasChangedInBetween`).
Controllers that were recovered since the restart have no such marks, and rightly ask again.
