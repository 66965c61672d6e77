# Ranges go where there is room

An independent test with 600 clients showed two ways in which placement kept a cluster failing although most of its servers were idle:
[the first server back got every range](bugs/the-first-server-back-gets-every-range.md), and [a slow server kept its ranges](bugs/a-slow-server-keeps-its-ranges.md).

All figures below are single runs on five cores of a busy machine, with one controller, one storage node, and servers that had met no fault before. They show directions, and no more.

## After a restart

A controller cannot tell a restart from a death. If it hands out vacant ranges at once, it swamps the first server back. If it waits, those ranges take no writes.

| Option | Result |
|---|---|
| Wait for `initial-servers` while half of the ranges are vacant | It does nothing with the default of 1. |
| Grant nothing while servers are still joining | The first servers stand idle for 7 s. In the independent test, one had 1.5 times its share with a sharder at work. |
| Remember the servers' names | Servers that return under new names would be awaited twice. We count them instead. |
| Give each server exactly its usual share until the others are back | A range that a live server had just released found no taker for 5 s while two others were silent (`RegrantedFallbackTest`). |
| Give each up to 1.2 shares. Wait until none has joined for 5 s, and for 12 s at most | With no load, 820 of 4,096 ranges at most. Under load, three of six servers got 2 shares each, and queries failed until 32 s after the kill. |
| **The same, but wait 15 s from the last loss once any server is back, and otherwise 5 s** | Under load, 1.3 shares at most, and the last failure after 19 s. |

The fifth row had two faults. A move that was in flight as the servers died started the wait, 7 s before the first came back. And JVMs that share cores with swamped ones joined 6 s apart, which the rule of 5 s took for the end.

The load was 5,000 queries a second on six servers, with 500 moves a minute. Release 0.5.0 gave one server all 1,024 ranges there, and its last failure came after 21 s.
So that run proves the shares, and hardly a shorter outage: one warm server can nearly carry that load, and the JVMs' start takes most of the time.

**The cost.** When over a third of the servers die, and at least two, writes to some of their ranges resume 5 s later. If some return and over a quarter do not, it is 15 s.
A single loss never waits, so its 3 s stand.

**Evening out** from a server with all 4,096 ranges, whose answers took 700 ms, went from 8 to 364 ranges a second. We drop the wait for copies only after one has timed out, or if the server has lag.
Dropping it for every server above 1.5 shares would be simpler, but then doubling a healthy cluster would move its ranges cold.

## A slow server

Operations a second cannot show that a server is slow, since clients send it less. Its count of refusals cannot either: that also rises when storage is slow or a writer floods it, and moving ranges cures neither.
The time that messages wait for its loops is its own, and clients already size their windows by it. It travels as one more entry in the load report's complaints, which a controller of 0.5 ignores.

A server is judged against the others, so a cluster that is overloaded as a whole moves nothing. Its allowance is the one that barred servers already had, which a new leader inherits.

One server of five suddenly got about 40% of the CPU that it had been using, under 3,000 queries a second from 150 clients. Each row adds to the one before.

| Change | Last failed query, s after the fault | Failed, of 136,000 |
|---|---|---|
| Shared links, and halve its ranges every 4 s | 20 | 5,311 |
| Cut by the size of the lag, to an eighth at most | 13 | 855 |
| Copy nothing from it | 10 | 29 |

We had expected halving to be enough. But the clients hold nearly 4 s of queries by the time of the first cut, and the server must work those off too.
The same backlog makes the second cut deeper than it need be: the server ended with 3 of its 205 ranges, and needs about two minutes to earn them back. We took that over failed queries.

We had also expected the moves to be cheap. In a run with half of the CPU, the server was late but failed nothing for 15 s, and queries began to fail only once its ranges left.
Its four heirs each shook hands with it to copy entries, timed out, and dialled again. Its ranges now arrive cold, as a dead server's do.

Two reports of 50 ms were too little evidence. In `owner-crash` on five cores, a server that had just restarted lost half of its ranges to the only other one, for a lag of 59 ms. A lag under 100 ms now has to last for four reports.

With a quota that fell by 5% every 5 s, release 0.5.0 failed 37% of the queries for the 60 s that we watched. The first version here failed some for 10 s, and none afterwards, while its allowance rose to 98 ranges and fell again with the quota.

**The cost.** The other servers get up to a fifth more ranges, of five, and miss on them at first. A server that was only cold shows as `unfit` for a minute or two.
