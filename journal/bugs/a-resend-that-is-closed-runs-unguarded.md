# A resend whose own connection is closed runs unguarded

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that tested the gateway's fixes. A link flaps: the replies to a grant are lost, the grant is revoked, and the connection that carries the resend is closed before that has run. The revocation was undone at the same gateway. With Lettuce, the first `SET` of a cut `MULTI` was applied alone.

A reset drops the commands that have not started. After an orderly close they still run, since scripts close their sending side and then read. Those writes were noted as unanswered, for their own resends, but never looked up as resends themselves. The hold on a first write widened this, since a close ends it.

| Option | Verdict |
|---|---|
| Drop the queue of a connection that seems to resend | Loses the new writes of a program that closes without waiting |
| Look each write up when it starts | It would find the notes of its own connection, or nothing if a third attempt had overtaken it |
| Turn down all that are known | Fails a script that runs again with nothing changed |
| **Look them all up at the close, before anything is noted, and guard each as usual** | Chosen |

Such a write leaves the first attempt's note in place, since nobody may hear its answer. It makes a note of its own only if it commits, or a job that never waits would renew its own refusal for ever.
A third attempt is also held for the commands that the second had not started.

**Cost.** A library's program that closes without awaiting its replies, and within a minute repeats a write whose key has changed since, has that write left out, and does not read the `UNKNOWN`. That was so only for a write that had started before the close. These are a resend's bytes.

Tests: `RepeatedResendsTest.aResendThatIsClosedHalfWay...` and the four after it.
