# A learner lost its log between two attempts to add it

Status: fixed. Test: `StragglersTest.aNewcomersLogIsKeptForTheNextAttempt`, which failed first.

**Found by** running the script of [an earlier bug](repairs-that-never-end.md) again. It refills a replica under writes, with the real Raft layer and a machine that stands in for RocksDB. Twice the replica made six copies in 90 s, and never caught up.

**Wrong guesses.** We took it for a fault of our own recent changes, and tried the build without `STILL_BEHIND`, and with the old `Gossip`. Both failed too. So did 0.4.0, in one run of three.

**Cause.** We printed each cut of the log. The leader made the fatal one while it had no learner at all. Its attempt to add the replica had ended just after the copy, and the next had not begun. `Stragglers` looked only at today's members, so it forgot the replica, and one tick was enough.
We did not trace why JRaft ended the attempt.

**Fix.** A peer counts for 10 s after it was last a member. Six runs of six then made one copy.

**Cost.** The log is kept 10 s longer for a lagging peer that was removed.

**Noticed and left.** Followers do not know of learners, so they keep no log for one. A change of leader can still cost a newcomer a second copy.
