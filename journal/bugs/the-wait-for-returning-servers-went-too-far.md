# The wait for returning servers went too far, and a heavy key wanders

An independent test found these in [the new placement of ranges](../ranges-go-where-there-is-room.md), before it was merged.

## Each further death began the wait anew

Five of eight servers died, and one came back. Two more died after 14 s, and another after 27 s. The first deaths' ranges took no write for 43 s, beside healthy servers.
The wait counts from the last loss, so that servers which die one by one in a restart are all awaited. Nothing bounded the sum. Now no range is kept from a present server for over 15 s in one outage.

## A smaller cluster awaited servers that had left for good

Three of six servers were stopped. A minute later the controller and one cache server restarted, and 136 ranges had no owner for 19 s, although all three servers were back after 5.
The controllers count orderly stops, so that a new leader knows how many servers to expect. Only a join cleared that count. The leader now also clears it, with a command of its own, when it stops expecting them itself.
We considered giving the count a time, but a replayed log would stamp it anew. The command needs version 0.6, so until `finish-upgrade` the needless wait can still happen.

`RestartTest` has `aFurtherDeathDoesNotProlongTheWait` and `aNewLeaderDoesNotAwaitServersThatLeftLongAgo`.

## Two cases that the fixes had missed

- **A sharder's moves passed the cap.** After a restart, `churn` lifted the first two servers back from 1.2 to 1.7 shares, since only the grants of vacant ranges knew the cap. While ranges are kept back, a move to a server with its share now waits (`RestartTest.anotherShardersMovesGiveTheFirstOnesBackNoMore`).
- **Drained servers shielded a slow one.** Most servers must have room before one loses ranges, and two drained servers of five counted as having none. The slow one then failed 10 to 24% of the queries. They no longer count (`PaceTest.drainedServersDoNotShieldIt`).

## A heavy key is passed on, and this is open

Forty clients read one value of 8 MB 450 times a second. Its owner fell behind and lost half of its ranges, that key's among them, and then so did the next: four servers in 35 s. No small query failed.
A range stays with a slow server only if its load would swamp another, and load counts operations. Counting the bytes too is the fix to try. `PaceTest` has the marked test.
