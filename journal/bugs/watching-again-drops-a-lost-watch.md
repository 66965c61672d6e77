# Watching a key again after a reconnect drops the lost watch

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that read the gateway, and still open. A client watches a key and reads it, and its connection breaks. The key changes. The library reconnects, and the program watches the key once more before its `EXEC`, as a helper that it calls might.
On one connection the first watch would count. Here the transaction commits, since `LostWatches` takes on only the marked keys that the new connection has not watched itself.

A program that has seen the break and starts over sends the same commands, and so does any other connection of the application that wants the key.

| Option | Verdict |
|---|---|
| Take on both versions | They disagree after any write. So on a contested key a new connection would wait for every older watcher, and after one break all would fail for a minute. Spring has a new connection for each transaction |
| Take on both unless the key is read after the new watch | The program may still use what it read first |

We tried the first. The test below then passed, but with no fault a new connection's transaction no longer committed while an older one kept a broken watch of its key (`anotherConnectionsBrokenWatchOnlyDelaysUntilItEnds`). So we took it out.
The two tests send the same commands, and differ only in that the older connection has closed. But Spring also closes one when a callback returns after `watch()`, and each retry has a new connection, so that key could not be updated for a minute.

Test: `ReconnectTest.aLostWatchCountsThoughItsKeyIsWatchedAgain`, which is expected to fail.
