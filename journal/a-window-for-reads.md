# Where a backlog of reads should stand

## The problem

Above some load the query p99 did not rise, it jumped, to hundreds of milliseconds. It then stayed there for several trials after
the load had come down. We had left that unexplained. One run gave it away: the share of local reads had fallen from 52% to 41%.
Offering twice what the servers could answer showed the whole chain.

1. Clients sent every read at once, so the backlog stood in the servers' sockets.
2. A recall's acknowledgement stood in the same queue. The server took the client for slow, and refused it leases for seconds.
   Its reads, until then local, joined the queue.
3. A server worked through megabytes for one link before it turned to the next. That link's client heard nothing for 140 ms, took the
   server for dead, and asked the backup, which asked storage.

Each step is a sound answer to one slow peer, and each adds load when everybody is slow.

## Options

| Option | Result |
|---|---|
| Hold every request for a fixed time, to fill it | Not built. A link carries about two queries a millisecond at the peak, so a hold that an idle system could bear would gather nothing. |
| One unanswered request for each link, always | Not built. On a long link it adds up to a round trip to every read. |
| Judge a client slow only if others were quick at the time | Not built. It treats step 2 alone, and was not needed once the queue was gone. |
| Hold only the newest request, and only while an earlier one is late (315e43d) | Better batches, but the same collapse: full requests still left without bound. |
| The same, with a window for full requests, and a limit on a request's expected bytes (b3335c8) | Kept. |

"Late" was twice the link's fastest round trip. Such a request is in a queue, so we thought that holding the next one costs almost nothing. The rule needs the
server to reply to every read at once. Otherwise a read that waits for a commit would look late, and hold up the hits behind it.

## What it gained

`catalog --objects 60000 --rate 60000 --duration 12s`, about twice the capacity. Two runs each, in turn, on a busy machine:

| | Before (e677f30) | After (b1c45cf) |
|---|---|---|
| Queries/s answered within 5 s of being due | 5,060; 4,640 | 11,600; 13,300 |
| Local reads | 14%; 7% | 36%; 40% |
| Storage reads for 1,000 reads | 24; 7.2 | 0.15; 0.34 |

## What we had wrong

We built this for queries per core, reasoning that the peers' blocking clients batch as they fall behind and ours did not.
It did little for that. Three runs of each commit in turn, alone on a machine, with 60,000 objects and 15 s steps:

| | Before (e677f30) | After (b1c45cf) |
|---|---|---|
| Highest sustained load, queries/s | 31,000; 37,100; 35,200 | 39,400; 37,900; 42,600 |
| Queries/s per core at that load | 9,480; 10,600; 10,400 | 10,700; 10,500; 11,400 |
| Query p99 at 22,000 a second, ms | 9.0; 15; 4.3 | 7.0; 35; 12 |

**And it made the p99 worse**, as that last row hints. Runs differ too much to show such a thing, so we switched the rule every
0.2 to 0.4 s within one run, and kept a histogram for each setting. Query p99 in ms, at 16,000 to 24,000 queries/s:

| Rule | Its p99, against no window in the same run |
|---|---|
| Late after twice the fastest round trip (b1c45cf) | 4.5 / 4.4, 19.1 / 12.7, 10.3 / 6.2, 8.1 / 5.2, 4.9 / 4.2 |
| The same, but two requests always leave, and four full ones | 10.3 / 6.2, 6.4 / 5.2, 4.8 / 4.2 |
| Two always leave, and nothing is late before 4 ms (0d701ab, kept) | 18.3 / 15.8, 8.8 / 8.4, 26.0 / 22.7 |

On loopback twice the round trip is 60 µs, so every burst counted as a queue. And a held request does not only wait as it would have at
the server: it needs the client's loop to read a reply before it can leave, and in a burst that loop is busy too. The rule that we kept
still costs 4 to 16% at the p99 near the peak. That is the price of not collapsing above it.

The window also took away something that we had not known we relied on. TCP notices a lost packet at once only if a later one arrives, and a
held request sends none. That is the other reason why a second request may always follow a first.
