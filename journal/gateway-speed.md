# The gateway's speed

## The problem

`catalog` through the gateway had two thirds of the best peer's rate per core. The aim was the peer's rate, with at most 1.5 times its p99. **It is not met, and nothing below
gave a gain that we could repeat.** All runs were on an 8-core virtual machine whose host grew busier, so that memcached itself ranged from 8,900 to 12,500 a core.

## The ceiling

A Redis client pays the same for a reply whoever sends it: about 40 µs a query, half of memcached's total. Sending that reply is most of the other half. The gateway must do both,
and also fetch a third of the values from servers that commit writes and move ranges.

A bare C program that answered 16 readers with seven 20 KB values from memory, on two cores, shows what sending alone costs:

| µs a reply, sender + reader, flooded | TCP | Unix socket |
|---|---|---|
| Copy into one buffer, and write | 24.5 + 22.5 | 21.7 + 23.1 |
| Gathering write | 26.0 + 25.5 | 21.3 + 22.5 |
| `vmsplice`, with no copy | 20.2 + 27.1 | 11.5 + 18.0 |

Only the last cell would leave room for the extra hop. It needs copies in native pages that never change while any socket refers to them, and a mistake would send another key's bytes. We did not build it.

The gateway itself, on one unpinned thread with every value leased, no writes and no moves, answered 6,680 queries a second per core beside memcached's 10,700. So the servers are not what holds it back.
In its profile 60% is the kernel, of which wake-ups are a quarter, and 10 to 17% is its one copy of each value.

## What we tried

Flooded, 60,000 objects, queries a second per core. Only the figures of one row were taken in turn.

| Change | With | Without | Kept |
|---|---|---|---|
| Reading in place into pooled buffers, with more room for copies; two sittings | 7,440; 5,750 | 5,000; 5,810 | Yes, since it lets [memory](gateway-memory.md) be charged as values arrive |
| Keeping leased values by reference until the send (f8342027) | 4,530; 4,000 | 4,790; 4,260 | No |
| A Unix socket | 5,130 | 4,820 | No: within the noise |
| Two threads on all four cores, against one beside the clients | 6,620 | 7,440 | No, though it carried a third more |
| Writes on pooled connections in the benchmark | 7,420 | 6,660 | Yes. On one connection, the p99 of reads is a commit's |

## The whole benchmark

`bench catalog --interface gateway --objects 100000 --duration 10s`, one run a figure:

| | Highest load per core | Cores at 8,000/s | p99 at 8,000/s, ms |
|---|---|---|---|
| memcached | 10,000 | 1.42 | 0.9 |
| Before these changes | 6,900; 5,110 | 1.91; 1.86 | 13; 11 |
| After | 4,050 | 1.98 | 30 |
| After, with 64 MiB of copies | 4,010 | 2.01 | 183 |
| After, with writes on the reads' connection | 4,440 | 1.84 | 7 |

At one load the cost is the same as before, but the highest load was lower. The runs before were pinned to other cores, and we did not separate that from the changes to the gateway and the client.

Threads do not share leased copies. The default is one thread, whose connections already share one client, and so one message to each server in a turn of the loop.
