# The resent rest of a `MULTI` is applied in part

Found by a model that tested the gateway with Lettuce, and still open. `MULTI` is answered, the transaction runs, and the later replies are lost. Lettuce reconnects and sends two `SET`s and `EXEC` again.
With a second value of 1,500 bytes, the first `SET` was applied alone and without its `WATCH`, and undid a revocation.

The `MULTI`'s mark goes when its `EXEC` has run, though the replies may yet be lost. That leaves `CutTransaction`, which after a gateway's first minute needs the `EXEC` in the same read as the write. A read can end after 1 KiB.

| Option | Verdict |
|---|---|
| Read more before starting a write | Helps on loopback only, and a connection could queue more past its memory |
| Keep the mark until the next command | Spring closes after `EXEC`, so every transaction would stop new connections' writes for a minute |
| Hold a library's first write while an unfinished command lies behind it | The likeliest. It needs a limit for clients that stall, and misses a cut between two commands |

We tried none. Test: `ReconnectTest.soIsItIfItsExecHasRunAndItIsSentAgainInPieces`, which is expected to fail.
