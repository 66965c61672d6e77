# Two suspicions about JRaft, which do no harm

[checking-jraft.md](../checking-jraft.md) lists both. We staged each on real replicas, and changed nothing.

- **An append may be acknowledged in a term that is not stored yet.** It matters only if the process then crashes. Every start is a new voter that a majority must admit, and
  `admission.pml` holds with a disk that has gone back by any amount, of which a forgotten term is one case.
  We did not hit the instant itself, but staged a worse outcome: both voters that have a term's entries forget that term, and the deposed leader is still up.
  `BadDiskTest.votersThatForgetTheTermOfTheirLastEntriesLoseNone` passes.
- **A snapshot that is sent again while it loads throws.** We held a replica's load and changed leaders, and got JRaft's `NullPointerException: curCopier`. The replica opened its files again, and agreed with the others.
  Declining a second install would avoid that half second, but one install that never ended would then wedge the replica. That story waits on real time for the second install, so it is not among the tests.
