# A life that was given up outranked its successor

Found by an independent test on real processes.

**How it showed.** A backup was taken, and the controllers were recovered later on. Then they and the database were lost, and `recover` and `accept-loss` went on from the backup, while the only cache server was paused.
When it woke, the cluster stopped for the accepted loss. It then took the given-up database, and so lost the revocations made since.

**Cause.** Tokens number the lives. A recovery drew its tokens at random above the backup's, which an earlier recovery had far passed. It had heard of the higher life, but used that only to show the loss.

**Fix.** A recovery goes on above every life and admission that it has heard of. That is in the controllers' log, so it outlasts the leader.
A server that was not heard may still bring a higher life. Its report used to replace the controllers' mark. It now has both databases refused ([H10](a-witness-of-a-database-returns-unheeded.md)).

**Tests.** `HistoryTest.theLifeAfterAnAcceptedLossOutranksTheOneThatWasGivenUp` and `aWitnessOfALaterLifeDoesNotMakeItsDatabasePassForWhole`.
