# Batches on a busy tag

## The problem

Flooded, `tables` left a third of the cores idle, its writes took 2.6 to 3 s at p99, and some were refused. [Earlier](reads-that-follow-writes.md) we had blamed storage's throughput.
But a write that waits a second at its owner never reached storage. The busiest table takes about a tenth of all batches, and each changes two or three of its five keys.
Writes committed as one only if they were neighbours in the queue and had the same keys. So that table had one batch a commit, and its queue grew without end once a commit took longer than the gap between batches.

## Options

| Option | Verdict |
|---|---|
| One commit for the whole queue, with a version for each key | Not built. It is the best for speed, but changes the write in both stores, in the log and in listings |
| The same with one version for all | Wrong. A writer whose value was overwritten would hold the version of another's value, and its next compare-and-set would pass |
| Several commits of one key in flight | Not built. A mark would need more than two states, and a resend an order |
| **A commit takes every queued write of its own keys** | Built (C5). The queue is then as long as there are different sets of keys, however many writes wait |

A write may thus pass another. All writes in a queue overlap in time, and such operations have never been ordered. No write passes a check, and the one that is passed waits no longer for it.
A tag whose batches all differ gains nothing.

## Figures

`tables` with 60,000 objects, flooded, on an 8-core virtual machine on a very busy host. The systems stood side by side and took three turns of 4 s. No read was stale.

| | Queries/s | Per core | Write p50, p99, ms | Writes refused |
|---|---|---|---|---|
| Before | 49,900 | 15,500; 20,300; 18,000 | 37, 2,970 | 73 |
| After | 63,000 | 16,900; 19,400; 19,000 | 52, 457 | 0 |
| memcached | 71,500 | 19,900; 20,300; 23,700 | 5.8, 16 | 0 |

The flood now fills more of the cores, so its query p99 rose from 62 to 120 ms. At 35,000 queries/s the writes' p99 went from 326 to 182 ms, their median from 18 to 29, and the rate per core did not change.

The simulation catches a commit that takes writes of other keys along. The Spin models have no queue of claims: to them, a write begins when it leaves that queue.
