# A former primary stayed adopted

Found by an independent test of 0.5.0.

**How it showed.** After a fail-over and `adopt`, the former primary rebooted as a primary. When its successor later restarted, hits failed within a second, and `/health` advised `accept-loss`. That would have given up every write since the fail-over, though nothing was lost.

**Cause.** A host keeps its own note of adoption, and nothing ended it. So the former primary looked like the adopted one, restored from a backup.

**Fix.** A note holds for one life of the database. A successor always begins a new life, so the former note ends with no word to that host, which is usually down just then. An adoption also deletes the notes of the other primaries that answer, which ends a mistaken adoption within one life. `/health` now calls the host a former primary, and says to bring back its successor.

**Options.** Deleting the notes alone misses a host that is down. Keeping the adopted host in the controllers' log would end `adopt` on empty controllers, which a recovery needs. We first thought of comparing admissions, but a former primary can have leapt to a higher one after a restore.

**Tests.** `PretendersTest.aPrimaryThatWasDownAtItsSuccessorsAdoptionIsNoLongerAdopted` and `anAdoptionWithdrawsTheNoteOfAPrimaryThatRunsOn`, and the model `former-primaries`.

**Cost.** A base backup from before the last fail-over needs `adopt` before `accept-loss`, also on its own host.
