# The guards for resends have gaps, and one reaches too far

Found by a model that tested the gateway with ioredis behind a relay.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An empty transaction answered null, and while its connection idled, new ones' first transactions failed | Its hash is 0, which as a mark's scope means everything | It has a scope of its own. Keeping no mark would let its resend say that the watch held. One whose commands were all turned down keeps the wide scope, since its resend is not known | `ReconnectTest.theMarkOfAnEmptyTransaction...` |
| A recognised resend of a committed write got `REFUSED` behind a stalled command | The check of its time did not ask about a first attempt | `UNKNOWN` | `LostRepliesTest.aResendWhoseTimeRanOut...` |

These are open, and their tests are expected to fail. We tried none of the fixes.

| How it shows | Cause | What a fix would cost | Test |
|---|---|---|---|
| A resend's `UNKNOWN` is lost too, and the third attempt undoes a revocation | The second is remembered as a write with no effect | Remembering the first attempt's effect is one line. But a job that runs every minute with no `QUIT` would then get `UNKNOWN` in every run, and no longer in every second one | `LostRepliesTest.norDoesOneWhoseSecondReplyIsLostToo` |
| A client times out on a lost null and watches again. Its library later resends the old transaction, which commits | The next `WATCH` removes the failed transaction's mark | A mark for each failure, for a minute | `ReconnectTest.soDoesOneWhoseClientTimedOut...` |
| A failed transaction's mark stops the same commands on a new connection that has watched another key | The mark counts whatever else is watched | A resend that follows another `WATCH` would lose its own | `ReconnectTest.aFailedTransactionStopsNone...` |
