# Two connections that resend the same write share one guard

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that tested the gateway's fixes. A proxy lost the replies of two connections, whose pipelines both began with `SET dirty 1` and went on with a grant. Both were sent again, and one grant undid its revocation.

The gateway kept one note for each write, and the first resend used it up. The second began with an unknown write, so all of it passed for new.

| Option | Verdict |
|---|---|
| Keep the note until its minute ends | Every new connection that begins so would get an error |
| Count the connections in one note | Each new one renews it, so a common write's count and flags would never end |
| **A note for each connection, with its own minute** | Chosen. A connection uses up one at most, so it can still repeat a write after `UNKNOWN` |

The notes of one write share the versions that it last left, and a resend that commits renews those. Otherwise workers that restart one after another would stop each other.

**Cost.** If ten connections end with the same write and no `QUIT`, up to ten that begin with it within a minute can get `UNKNOWN`, where one did. That includes workers that repeat it at the same instant.

Tests: `RepeatedResendsTest.eachOfTwoConnections...` and the two after it.
