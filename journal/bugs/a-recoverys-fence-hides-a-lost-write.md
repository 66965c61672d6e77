# A recovery's fence hid a lost write from the server that knew of it

An independent test saw it once, and we reproduced it on real processes.

**How it showed.** A cache server acknowledged a revocation that only the primary had, and was paused. The primary and the controller were lost, and `recover --without-missing` went on with the standby.
The server woke, the cluster did not stop, and the grant was served.

**Wrong guess.** That the flag counted as consent. It gives up no mark, and a plain `recover` on a restored database takes the same path.

**Cause.** A returning server asks whether its admission ended with its commits ([H10](a-witness-of-a-database-returns-unheeded.md)). But the fence is a commit, and came before the admission that records those counts. So it took the count of one lost write.
The tests of H10 had missed it, since their database counted no install.

**Fix.** A recovery admits the database before its fence, which ends the earlier admission with the counts as they were found.

**Tests.** `HistoryTest.aServerThatReturnsTellsOfALossThoughARecoverysFenceWouldTakeItsCounts`, and `BUG_FENCE_BEFORE_ADMISSION` in `model/testimony.pml`.

**Cost.** One more commit in a recovery. If that recovery has to begin again while a former primary runs on, the two hosts differ in their admissions, and it waits until one is stopped.

## The first fix brought two bugs

An independent test found both, with a database that was read-only, and so took the admission but not the fence.

- The next try could draw a lower fence. Every later admission then rose by just one, passed for the one before it, and hid a rollback from a returning server.
- If the operator gave up and started the real controllers, they took the new admission for another history, and refused every request.

The admission's token was nowhere on record. The recovery now first raises the database's highest token, in a commit that a read-only database refuses.

**Tests.** `PromotionsTest.aRecoveryThatEndsAfterItsAdmissionLeavesTokensThatTheNextOneGoesPast` and `aRecoveryThatCouldNotFenceAReadOnlyDatabaseLeavesNothing`. The simulation's databases do not raise that token.
