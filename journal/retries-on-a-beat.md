# Retries on a beat

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: one run of each on a busy machine, and profiles.

## The problem

After all storage nodes and cache servers are killed and started again, keys were out for 30 to 35 s on eight small cores, where promise 4 allows 30. The logs of `verify traps` gave the account:
6 to 9 s until six JVMs listened, 9 s more until every group had a leader, and 12 s more until the last key took a write. No step waited for a timer. The machine was full throughout.

Sampling the threads showed who filled it: the cache servers' loops used two cores, and the clients more than half of one, while storage could answer nothing.
A read that is refused as unavailable tries again after 10 ms, doubling to 1.3 s, so about a dozen times in 5 s. Each key had its own timer with its own jitter, and so its own message and its own refusal.
An outage of storage therefore multiplied the messages, just when the cold storage nodes needed the CPU. Sending was the largest item in both profiles.

## The change

A pause now ends on a beat of the client's clock: a power of two of at most half the pause, and 134 ms at most. It is rounded down, so no retry is later than before.
Keys that are due together share a message, and reads of one key share a fetch. Clients' clocks have no common origin, so they still do not return together.

| Cores used while storage is down, at 1,000 queries a second | One of three cache servers | The process with four clients |
|---|---|---|
| Before | 1.2 | 2.0 |
| On a beat | 0.7; 0.6 | 1.2; 1.2 |

With this and the other changes up to 7505ea1f, the longest outage of `traps` on those cores was 21.5 and 20.0 s. Just before, it was 32.6, 34.0 and 32.0.

Retries after an overload keep their jitter, since there a burst is the harm.

## Not built

- One beat for the whole pause of 1.3 s. It would put every open read into one task of the loop.
- A breaker for each range, which would send one probe in place of all. It saves more, but is one more state that could outlast its cause.
