# `accept-loss` gave up more than it had shown

A review of the code suspected it, and a held test showed it.

**How it showed.** The command says that a promoted standby lacks one commit, and waits for an answer. The former primary comes back, takes another write, and goes again. "Yes" then gave up both.

**Cause.** The consent named only the database's instance, which was the same.

**Fix.** The number that the controllers hand out, and that the command sends back, now depends on the count of missing commits too. If it no longer fits, the command is refused and says to look again. A recovery's check does the same.
A new field in the request was the other option, but commands and controllers of two releases could then not have talked.

**Cost.** A slow cache server's report between the question and the answer can raise the count, and the operator must run the command again.

**Test.** `HistoryTest.aConsentDoesNotCoverALossThatHasGrownSinceItWasShown`. The recovery's side has no test of its own.
