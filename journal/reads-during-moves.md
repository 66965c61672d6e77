# Reads are never held, and storage is rationed by concurrency

## Holding or asking storage

For a few milliseconds of each move nobody serves the range. It would be safe to hold requests
through that gap. Writes are held. Reads are not, because rule C2 already lets any server answer from
storage, and one storage read is quicker than a controller commit plus an install. The same path
covers a lapsed lease, a client whose map is ahead of the server's, a stalled write and a silent
owner. So there is one way to answer a read without an entry, and no list of held reads to wake, time
out and bound.

## What protects storage

A cold start, a controller outage and the loss of many servers all turn hits into storage reads, up
to a hundred times what storage usually carries.

- **A rate limit** needs to know what storage can do, which changes with its size and its health.
- **A limit that adapts to latency** confuses one group without a leader with overload of all, and a
  slow network with both.
- **A fixed number of reads in flight** needs neither. When storage slows, it is sent less. At 1,000
  servers of four threads it bounds each of 400 storage nodes to about 1,300 queued fills.

We took the third. Reads wait 250 ms at most for a turn, so no backlog outlives its cause. Its one
weakness is that reads for a dead group fill every place and starve the healthy groups. A read
therefore gives up its place after 100 ms, which still caps a thread at 1,280 fills a second while
storage answers nothing.

Backup reads have a smaller ration of their own, so that a dead server's readers cannot crowd out the
misses of the living.
