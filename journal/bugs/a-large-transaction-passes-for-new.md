# A large transaction that was sent again passed for a new one

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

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

## A `MULTI` that arrives alone

A client that does not wait may still send its `MULTI` alone, as Lettuce's asynchronous calls do. The gateway then sees just what a client that waits would send. But the resend comes all at once.
So every failed transaction that writes now keeps its mark, and if it came in steps, that counts only for a pipeline. Clients that wait for `MULTI` never meet such a mark, and Spring's prompt close removes it.
It costs such a failure one more commit. Test: `ReconnectTest.soDoesOneWhoseMultiArrivedAlone`.

Still open: a resend that the network cuts just behind its `MULTI` (`LostRepliesTest.norDoesOneWhoseMultiArrivesAlone`). Those are the bytes of the last story in `soIsOneThatCannotBeResending`, which must commit.
The reply to `MULTI` could be [withheld](a-large-resent-pipeline-passes-for-new.md), but it names no key, so for a minute after any break each of Spring's transactions would lose 0.4 s.
