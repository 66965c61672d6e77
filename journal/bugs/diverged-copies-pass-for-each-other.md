# Two copies of the database on one timeline passed for each other

A model that read the controllers' judge suspected it, and one that tested the operator's procedures showed it on real processes.

**How it showed.** A commit's reply was lost, a base backup from before it was started and admitted, and a write was acknowledged there. The original came back with a count that was as high, and was admitted as a restart.

**Cause.** Counts say how many commits a copy has, and not which.

**Fix.** Each admission is a commit in slot 0, which writes no longer use. A copy that was not admitted lacks it.

**Test.** `HistoryTest.aCopyWithOtherCommitsOfTheSameNumberIsRefused`, and `RestoresTest.aCopyLacksAnothersAdmissionThoughItHasAsMany`.

**What failed.** At first a primary with `default_transaction_read_only` was never admitted, and so served no reads. That one commit now overrides the default.

The count first rose by one, so an admission that its leader never recorded could still make up for another copy's. It now leaps to a fresh token.

**Cost.** 27 slots for writes instead of 28. After a restart the cluster waits for the synchronous standby before it serves misses.
