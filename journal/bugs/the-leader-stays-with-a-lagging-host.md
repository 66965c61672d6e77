# The leader stayed with a promoted host that it refused

Found by an independent test on real processes. Release 0.4.0 has it too.

**How it showed.** The primary crashed just after a write, and a standby that lacked it was promoted and rightly refused. The primary came back, as `/health` advised, but every request was still refused 45 s later.

**Cause.** The leader refuses a database by the marks that cache servers report. Its store seeks a better host by the gate's own mark, which had only what the leader had seen on the primary. The standby had all of that.

**Fix.** A refusal gives the gate the mark that the database lacks.

**Test.** `HistoryTest.whileALossIsRefusedTheLeaderSeeksAHostThatHasIt`.
