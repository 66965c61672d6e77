# The resent rest of a `MULTI` is applied in part

Found by a model that tested the gateway with Lettuce. `MULTI` is answered, the transaction runs, and the later replies are lost. Lettuce reconnects and sends two `SET`s and `EXEC` again.
With a second value of 1,500 bytes, the first `SET` was applied alone and without its `WATCH`, and undid a revocation.

The `MULTI`'s mark goes when its `EXEC` has run, though the replies may yet be lost. That left `CutTransaction`, which after a gateway's first minute needed the `EXEC` in the same read as the write. A read can end after 1 KiB.

| Option | Verdict |
|---|---|
| Read more before starting a write | Helps on loopback only, and a connection could queue more past its memory |
| Keep the mark until the next command | Spring closes after `EXEC`, so every transaction would stop new connections' writes for a minute |
| **Hold a library's first write while an unfinished command lies behind it** | Chosen, for 0.4 s at most. It works at any gateway, but misses a cut between two commands |
| **Remember the queued writes, as [plain ones](bug-a-large-resent-pipeline-passes-for-new.md) are** | Chosen too. At the same gateway, a first write that equals one waits for all that followed it, and so for its `EXEC`. If a command is still arriving after 0.4 s, it gets `UNKNOWN`. A plain write that only looks the same is delayed, and runs |

The writes that such an `EXEC` stops got `REFUSED`, though their first attempt may have committed. A library that resends now gets `UNKNOWN`.

Tests: `ReconnectTest.soIsItIfItsExecHasRunAndItIsSentAgainInPieces`, `whereverThatIsCut` and `andHoweverLongACommandTakesToArrive`.

Still open: another gateway, if the cut falls exactly between two commands (`andAtAnotherGatewayIfItIsCutBetweenTwoCommands`). It sees one whole plain write, and only a mark that outlives every transaction could tell it more.
