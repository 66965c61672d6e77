# First transactions waited for each other

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that tested the clients. Spring with no pool opens a connection for each transaction. With 12 threads on 4 counters of one tag and no fault, 92 of 163 got `REFUSED`; 0.3.0 gave no error.

A first `EXEC` waits for each broken mark of its tag to go, and keeps its own meanwhile. Two losers of an ordinary race thus waited for each other for a second, and newcomers for them.

A connection now [suspects only marks that are older than its own](the-gateways-fixes-did-harm.md#more-watches-than-a-batch-can-check), so no wait is circular.
And before it waits, it reads its own watches: if one is broken, null is true whatever the marks say.

Test: `ReconnectTest.aTransactionWhoseOwnWatchIsBrokenWaitsForNoOther`.
