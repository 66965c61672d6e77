# Two copies of the database on one timeline passed for each other

A model that read the controllers' judge suspected it, and a simulation showed it.

**How it showed.** A commit's reply was lost, a base backup from before it was started and admitted, and a write was acknowledged there. The original came back with the same count, and was admitted as a restart.

**Cause.** Counts say how many commits a copy has, and not which.

**Fix.** Each admission is a commit in slot 0, which writes no longer use. A copy that was not admitted lacks it.

**Test.** `HistoryTest.aCopyWithOtherCommitsOfTheSameNumberIsRefused`, and `RestoresTest.aCopyFromBeforeAnAdmissionLacksIt`.

**What failed.** At first a primary with `default_transaction_read_only` was never admitted, and so served no reads. That one commit now overrides the default.

**Left.** The count could still coincide if a leader died between that commit and its record of it, and another copy was then admitted once. A token as the count would close that, but the refusal's number of commits would mean nothing.

**Cost.** 27 slots for writes instead of 28. After a restart the cluster waits for the synchronous standby before it serves misses.
