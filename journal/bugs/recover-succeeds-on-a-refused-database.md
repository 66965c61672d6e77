# `recover` exited with 0 while the database was refused

Seen twice by a model that tested the stores.

**How it showed.** The database failed over to a lagging standby during the recovery's wait of 13 s. `recover` said that the controllers were rebuilt, and exited with 0. The cluster refused every request. Nothing was lost or answered wrongly.

**Cause.** The controllers answered "done" as soon as storage had vouched for their tokens, before they had examined the database. The command then waited 10 s for owners, and gave up in silence, since a cluster may have no cache server yet.

**Fix.** They answer with their ruling on the database: done once it is in use, and the reason if it is refused. The command asks once more after its wait for owners, since a cache server that rejoins may know of a loss.

**Test.** `HistoryTest.aRecoveryFailsIfTheDatabaseFailsOverWithALossDuringItsWait`. The command's second question has no test of its own.

**Cost.** `recover` now also waits while the database is down or being examined, and fails after two minutes of that.
