# The guards for resends have gaps, and one reaches too far

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that tested the gateway with ioredis behind a relay.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An empty transaction answered null, and while its connection idled, new ones' first transactions failed | Its hash is 0, which as a mark's scope means everything | It has a scope of its own. Keeping no mark would let its resend say that the watch held. | `ReconnectTest.theMarkOfAnEmptyTransaction...` |
| A recognised resend of a committed write got `REFUSED` behind a stalled command | The check of its time did not ask about a first attempt | `UNKNOWN` | `LostRepliesTest.aResendWhoseTimeRanOut...` |

These were mended later.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A resend's `UNKNOWN` was lost too, and the third attempt undid a revocation | The second was remembered as a write with no effect | It stands for the first attempt until it commits | `LostRepliesTest.norDoesOneWhoseSecondReplyIsLostToo` |
| A client timed out on a lost null and watched again. Its library later resent the old transaction, which committed | The next `WATCH` removed the failed transaction's mark | The mark stays until that watch has ended | `ReconnectTest.soDoesOneWhoseClientTimedOut...` |
| A failed transaction's mark stopped the same commands on a new connection that had watched another key | The mark counted whatever else was watched | A resend can only repeat watches that are in the mark, so any other shows a new transaction | `ReconnectTest.aFailedTransactionStopsNone...`, `soDoesOneThatIsSentAgainWithItsLastWatch` |
| A transaction whose commands were all turned down left a mark for everything | Only queued commands were in the hash | Commands count as they arrive | `ReconnectTest.theMarkOfOneWhoseCommandsWereAllTurnedDown...` |

The first has a cost. A job that gets that `UNKNOWN`, does not try again, and lingers before it ends with no `QUIT`, looks just like the second lost reply. So its further runs fail too, where every second one did.
That ends a minute after the first break (`butThatEndsAMinuteAfterTheFirstBreak`), or the job could fail for ever.

Still open: a client that times out on its next `WATCH` too, and sends `UNWATCH`, loses the mark (`soDoesOneWhoseClientThenTimedOutAgainAndUnwatched`). One that had its replies and gives up sends the same.
Keeping the mark then would hold it against new connections for as long as a pooled one idles, which `thatMarkGoesToo` forbids.
