# A doubtful write that met a constraint was resent for minutes

A model that read the write path suspected it. It was not shown on real processes.

**Cause.** After an attempt of unknown outcome, a refusal settles nothing, so the write is resent until it is applied or fenced. If the database rejects it each time,
that lasted until the range's token was retired for its age, after five to ten minutes. The key's later writes waited behind it.

**Fix.** The server asks for a fresh token at once. The next resend is then fenced before any constraint sees it, and the write ends as unknown.

**Options.** Treating the guard as refused needs no new call, but stops the whole range's writes until the token is in, and for good while the controllers are down.

**Test.** `WritesTest.aDoubtfulWriteThatStorageThenRejectsAsksForItsOwnFence`, with `aWriteThatIsFencedAfterADoubtfulAttemptEndsAsUnknown` for the rest.

## With all controllers down

The key stays blocked until a controller is back, or the constraint lets the write pass. `WritesTest.withNoControllerItsKeyStillTakesOtherWrites` was expected to fail.
**Outdated:** that test [is gone](../the-56-tests-that-were-expected-to-fail.md), since on PostgreSQL [no write at all is acknowledged without the controllers](../no-write-without-a-record.md).

The first attempt may still be in the network, and the constraint may be gone when it arrives. To give the write up without a fence would let it land behind the cache, which turns an outage into a stale answer.
An install under the same token fences nothing. A higher version of the key would, but to write the old value again changes a version that clients compare, and the same constraint may reject that too.
Letting the key's next write be that fence is the way left. It needs a key that is marked while no write holds it, in the logic that both stores share, and was not tried.

Another way is to end the session that carried the first attempt, after which a rejection could end the write as unknown. Behind a pooler no session can be named, and the store would need a new outcome for a write. It was not tried either:
both ways change the path of every commit, and there was no time to test that.

A third way would leave the key and its version alone: the database records the write's version as void, under the lock that an install takes, and every write looks for such a record.
That needs one more probe in each commit, a new call of both stores, and a case in the model. It was designed but not written, since the simulation could not have been run on it in the time left.
