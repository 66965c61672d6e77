# The hold on a first write fails jobs that meet no fault

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that tested [that fix](a-large-resent-pipeline-passes-for-new.md) before its release. Each begins with a run that ends with no `QUIT`.

| How it showed | Cause | Fix | Test in `RepeatedResendsTest` |
|---|---|---|---|
| A job that awaits each reply got `UNKNOWN` while memory was short. Only the unit test showed this: a real load did not | With memory short, the gateway stops reading behind a queued command, and took that for a resend that is still arriving | It reads on while the held write is all that is queued | `aJobThatAwaitsItsReplies...` |
| On a slow link, a write that was repeated after `UNKNOWN` got it again and again | It counted as part of the resend for as many commands as the old connection had run | That ends once all that has arrived is answered | `aJobOnASlowLink...` |
| A job with a timeout of 0.3 s failed for ever | Each run was held and gave up, which renewed the note that held it | [Each connection's note has its own minute](two-resends-share-one-guard.md) | `aJobWithAShortTimeout...` |

A test of the second fix showed that a command of which only the first byte had arrived did not count as begun, since the decoder takes that byte at once. The gateway now looks at the last byte that it has read (`aSlowResendThatHasItTwice...`).

**Still open.**

- Such a job is still held for that minute, and times out (`orNotAtAll`). Taking the hold out would bring back the undone revocation, which is worse, and a shorter one would not outlast a lost packet.
- The second fix has a price. A resend that takes over 0.4 s, has the same write twice, and pauses exactly between two commands before the second, sends what a job that repeats it sends (`evenIfItPausesBetweenTwoCommands`). 0.3.1 missed that resend too.
