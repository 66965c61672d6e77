# A large transaction that was sent again passed for a new one

Found by a model that read the gateway, and shown by one that tested it with ioredis, from 1,500 bytes on. A client that waits for the reply to `MULTI` never sends it again. The gateway took every client for such a one unless its `EXEC` had arrived when its `MULTI` started,
which a transaction of more than one read from the socket has not. So when its replies were lost and the library sent it again:

| The first attempt | The second | Test |
|---|---|---|
| Answered null, and kept no mark | Committed without its `WATCH` | `ReconnectTest.soDoesOneThatWasTooLarge...` |
| Committed, which broke its own marked watch | Got `REFUSED`, though it had been applied | `ReconnectTest.norIfItArrivesInPieces` |
| Committed, and a revocation followed | Was applied again, even at the same gateway | `LostRepliesTest.norDoesATransactionThatIsTooLarge...` |

| Option | Verdict |
|---|---|
| **A library's write that a lost watch stops always gets `UNKNOWN`** | Chosen for the second row. It needs no guess. Lettuce's blocking calls get `UNKNOWN` where `REFUSED` was true |
| **Ask whether anything has arrived behind `MULTI` by the time that it is answered** | Chosen for the others. Part of a command is enough |
| Take every transaction for a pipeline | Spring has a connection for each. Each that failed would leave a mark for a minute, which every new connection reads, and one that repeats another's commands would get `UNKNOWN` with no fault. Not tried |

`ReconnectTest.butOneThatCannotHaveRunIs` demanded `REFUSED` for Lettuce once `MULTI` was answered. Those are also the bytes of a resend that TCP cuts there, so it now has a client that resends nothing.

Still open: a client that does not wait, but whose `MULTI` arrives alone and is answered before the rest comes. The gateway sees just what a client that waits would send.
`ReconnectTest.soDoesOneWhoseMultiArrivedAlone` and `LostRepliesTest.norDoesOneWhoseMultiArrivesAlone` are expected to fail.
