# A doubtful write that met a constraint was resent for minutes

A model that read the write path suspected it. It was not shown on real processes.

**Cause.** After an attempt of unknown outcome, a refusal settles nothing, so the write is resent until it is applied or fenced. If the database rejects it each time,
that lasted until the range's token was retired for its age, after five to ten minutes. The key's later writes waited behind it.

**Fix.** The server asks for a fresh token at once. The next resend is then fenced before any constraint sees it, and the write ends as unknown.

**Options.** Treating the guard as refused needs no new call, but stops the whole range's writes until the token is in, and for good while the controllers are down.

**Test.** `WritesTest.aDoubtfulWriteThatStorageThenRejectsAsksForItsOwnFence`, with `aWriteThatIsFencedAfterADoubtfulAttemptEndsAsUnknown` for the rest.
