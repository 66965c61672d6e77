# Finding hot keys that no server sees

Status: current.

The status page named a key that was read 8,080 times a second, and missed one that was read 600,000 times, because leased copies answered those. That key matters most to an operator: its next write sends all of its readers to one owner.

| Option | Why, or why not |
|---|---|
| Count a key's leases at its owner | It counts clients, not reads, and the table knows keys by hash alone |
| The command has servers ask their clients | Free until it is used. But a client of the last release closes a link on a message that it does not know, and the status page would stay blind |
| Each client reports its own top keys | It misses a key that 600 clients each read a little |
| **Each client sends a thin random sample, with its weight** | The owner's sum is unbiased, however the reads are spread |

A client samples one read in 1,024 at most, and fewer when that would be over about ten a second. The choice is a hash of the query's time, so threads share no counter.
The owner keeps these samples apart from those of its own reads, since they are no load and must not move ranges.
