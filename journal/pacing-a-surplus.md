# Pacing a surplus

**Partly outdated:** reads are now [admitted whole](admitting-whole-reads.md), and writers [take turns](turns-for-writers.md).

## The problem

The [first design](where-a-surplus-waits.md) held a surplus back only once a server had refused something. Four things still went wrong.
All figures are from an 8-core virtual machine that ran the whole cluster and its clients.

- Of 40,000 simultaneous writes with a timeout of 300 ms, about half ended unknown. A server takes 32 MiB before it refuses any.
- Loaders had writes refused, since nothing told them to keep fewer open.
- At four times the capacity for misses, the refusals' p99 was 1.4 to 1.8 s. We had put that down to the overload's onset.
- Slow readers of large values were cut off. That is in [memory for replies](memory-for-replies.md#slow-readers).

We looked for one rule for all four, and found none. A server that refuses whatever it cannot do at once is the simplest, but it
[fails reads on a cold or starved machine](a-starved-machine.md) that a few seconds' wait would save. So no mechanism was removed.

## A surge of writes

A write now leaves only if those that are out will take a quarter of its time left, at the link's pace. The options differ in how they know the pace.
The first column is one client's surge on a warm cluster, six runs each. The second is `verify surplus --episode surge`, one run each.

| The pace is | One client: committed; unknown | Unknown, from 200 clients |
|---|---|---|
| Not heeded | 8,500 to 28,100; 11,900 to 29,800 | |
| That of the last answers, and at least 2,000 writes a second | | 12,424, on a cold cluster |
| That of the last 100 ms. The least pace holds only for time beyond a second | 280 to 2,100; 0 to 7 | 1,382 |
| The same, of the last round trip (kept) | 1,350 to 9,400; 0 to 4 | 1,613, on a cold cluster |

The first failed because 600 links each took the least pace for granted. The second rose too slowly for a write with 150 ms to live.
What is still unknown was out when the client's loop or the machine paused, or is among the two writes that every link may always have out.
A server that knew each write's deadline could refuse those. We did not build that.

That has a price: fewer writes are told that they committed, since a write now waits for only half of its time, and fewer are out at once.

## Loaders

With a fixed number of writes open, the wait is that number over the capacity, and no rule in the client can keep it under a timeout.
So the number must follow the cluster, and the loader must block. `import` had such a writer with a fixed window. It moved into the client as `BulkWriter`.

| `verify surplus --episode loaders`: 600 loaders, 120,000 values of 10 KB | Loaders that finish | A light client's write, p50 | The longest outage of an ordinary key |
|---|---|---|---|
| The window shrinks at an eighth of the timeout (on a colder cluster) | All | 975 ms | 19.9 s |
| It shrinks at 100 ms over the fastest write (kept) | All | 173 and 226 ms; 84 ms when warm | 5.5 s |

## Misses

Printing each second showed that the slow refusals went on long after the onset. Of 16 clients, one or two always had a line of seconds.

- Places grew in proportion to their number, and ever faster without a refusal. A client that had escaped some refusals took a large share, left the lasting overload, and built a line again.
  In one run that ended with no read answered at all. While a server sheds, places now grow by a fixed step, which makes shares equal.
- A client with a large share has a line that grows slowly, and took ten seconds to give it up. While a server sheds, half the growth is enough.
- Refusing the line 4,096 reads at a time kept the loop from its answers, and cost half of the capacity for two seconds. With 256 the line was not gone after five. We kept 1,024.

| `verify surplus --episode misses`, one run for each figure | Answered, of capacity | Refused after, p50 | p99 |
|---|---|---|---|
| Before | 30% | 1.1 s | 5.9 s |
| Equal shares | 114% | 22 ms | 2.4 s |
| And the other two (kept) | 98%; 115%; 109% | 22 to 23 ms | 54 ms; 35 ms; 2.5 s |
| The same, at 4afc8f6d | 92%; 97%; 86% | 24 ms | 59 ms; 52 ms; 56 ms |

Capacity is the better of two floods of 256 open reads, which understates it. The measured time begins 7.5 s into the overload.
We take the run with 2.5 s for a client that still gave up its line late, and have not confirmed that. For its first four to six seconds an overload is not told from a burst, so reads wait that long.

Calling an overload lasting once servers have shed for five seconds should end the late ones. We did not try it, since it would also refuse a small surplus on a slow machine, which a line now absorbs.
