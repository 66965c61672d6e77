# After a restart, the first cache server back got every range

## How it showed

An independent test restarted all 24 cache servers under the load of 600 clients. Between 3 and 14 servers got nearly all ranges, and queries failed for 53 to 105 s.
On one machine, with no load and default settings, the first of six servers had all 4,096 ranges a moment after it joined.

## Cause

- `Spreader` gave vacant ranges to whoever was there. It waited only for `initial-servers`, which is 1 by default, and only while every range was vacant. One move by a sharder ended even that wait.
- The first server stopped warming up at its first request. It was then the only one that counted as up, although others had joined.
- Evening out made 16 moves at a time, and each waited 2 s for a copy from the swamped server: 8 ranges a second.

## Fix

- `Absentees` knows how many servers the cluster usually has, and keeps vacant ranges for those that are missing (L13). Servers that are warming up inherit too.
- After an orderly stop no lease is left to count. So the controllers count the servers that have left since the last join, and keep that number in their snapshots.
- A server with over 1.5 times the mean share gives ranges away without waiting for copies, once it has lag or a copy has used up its 2 s.

[The design](../ranges-go-where-there-is-room.md) has the options, the numbers and the cost.

## Tests

`RestartTest` kills one to six of six servers, and also brings them back under new names, after an hour, and with restarted controllers.

## What is left

Servers that get SIGTERM still hand their ranges to those that go on running, however few. Holding those ranges back would fail writes that succeed now.
A cluster that comes back with under three quarters of its servers on purpose waits the 15 s too, once. Servers that return over 15 s after the first find the ranges given out, and get their shares by evening out.
