# The resent rest of a `MULTI` is applied in part

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that tested the gateway with Lettuce. `MULTI` is answered, the transaction runs, and the later replies are lost. Lettuce reconnects and sends two `SET`s and `EXEC` again.
With a second value of 1,500 bytes, the first `SET` was applied alone and without its `WATCH`, and undid a revocation.

The `MULTI`'s mark goes when its `EXEC` has run, though the replies may yet be lost. That left `CutTransaction`, which after a gateway's first minute needed the `EXEC` in the same read as the write. A read can end after 1 KiB.

| Option | Verdict |
|---|---|
| Read more before starting a write | Helps on loopback only, and a connection could queue more past its memory |
| Keep the mark until the next command | Spring closes after `EXEC`, so every transaction would stop new connections' writes for a minute |
| **Hold a library's first write while an unfinished command lies behind it** | Chosen, for 0.4 s at most. It works at any gateway, but misses a cut between two commands |
| **Remember the queued writes, as [plain ones](a-large-resent-pipeline-passes-for-new.md) are** | Chosen too. At the same gateway, a first write that equals one waits for all that followed it, and so for its `EXEC`. If a command is still arriving after 0.4 s, it gets `UNKNOWN`. A plain write that only looks the same is delayed, and runs |

The writes that such an `EXEC` stops got `REFUSED`, though their first attempt may have committed. A library that resends now gets `UNKNOWN`.

Tests: `ReconnectTest.soIsItIfItsExecHasRunAndItIsSentAgainInPieces`, `whereverThatIsCut` and `andHoweverLongACommandTakesToArrive`.

Still open: another gateway, if the cut falls exactly between two commands (`andAtAnotherGatewayIfItIsCutBetweenTwoCommands`). It sees one whole plain write, and only a mark that outlives every transaction could tell it more.

A model that tested this fix saw that the hold also ends there after 0.4 s in the middle of a command (`orIsSlow`), when the gateway stops reading at 4 MiB or for lack of memory (`orIsTooLargeToBeReadAhead`), and when the connection is closed (`orIsClosedHalfWay`).
Up to that point the gateway has seen just what a plain pipeline sends: a small write, and an upload behind it. A longer hold only moves the threshold, since the write must be answered within 2 s, and an error would fail every such pipeline with no fault. So no code was tried.

## Why the hold is not in `model/marks.pml`

That model argues that a mark stops the rest of a `MULTI` whose `EXEC` has not run, however long the new connection takes. The hold only delays a write, and the marks are still looked at afterwards, so it adds no step to that argument.
It is for a rest whose mark has gone, where it rests on time and promises nothing that a model could check. The tests that cut a resend at every byte stand in for one.
