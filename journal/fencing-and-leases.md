# What we take from earlier work on fencing and leases

## The problem

A cache in front of a database is fresh only if no write reaches the database behind its back. Giving each
key one owner is not enough: a former owner's write can sit in a socket buffer or a paused process for any
length of time, and land after the new owner has cached the key.

## What we read

We could not open the papers themselves, only what is listed here, so we claim no more than these say.

| Source | What we take | What we leave |
|---|---|---|
| The abstract of Gray and Cheriton's report on leases (Stanford CS-TR-90-1298) | With leases, a crash or a lost message costs time but not correctness, and short terms keep that cost small. Hence 6 s for owners and 500 ms for clients' copies. | Its single, unreplicated server. Our grantor fails over, so a new leader must assume that every lease was just renewed. |
| Slides on Chubby (speakerdeck.com/hakka_labs) | Two remedies for a late request: make the next holder wait, or have the holder attach a sequencer that the receiving server checks. | The wait. No delay is long enough for a write that stalls 90 s, and each would be added to every move. |
| An excerpt of Kleppmann's *Designing Data-Intensive Applications*, and several write-ups of its fencing tokens | Every grant gets a higher number, every write carries it, and storage does the checking. | That storage learns the new number from the new holder's first write. |
| The abstract of *Centrifuge* (Adya, Dunagan, Wolman) | Leases and partitioning belong in one manager, for pools of in-memory servers. | |

The idea of installing a guard per range is credited to *WriteGuards* (Mao et al., OSDI
2026). We found no copy of it.

## The step that matters

Take fencing as usually told. A owns a key and sends a write under token 33, which stalls. B takes over
under 34, *reads* the key, and caches it. The write arrives; storage has seen nothing above 33 and applies
it. B now serves a stale value for ever, and broke no rule. A cache is mostly a reader, so the token has to
reach storage before the first read, by a message of its own. That message is the install.

It also divides the work. Guards protect writes and need no clock. Leases protect hits, which by
definition touch nobody else, and so cannot do without one. A broken clock can therefore make a read
stale, but can never corrupt storage.

## Early measurements that set the direction

These came from throw-away programs on one busy 32-core machine, where identical runs differed by 30%.

| Finding | Consequence |
|---|---|
| Serving 20 KB from two cores, pipelined: Valkey 196, memcached 173, Netty with a plain map 181 thousand reads/s. The kernel took 80 to 90% of the CPU. | No server beats another at sending bytes. To win we must not send them, so clients keep copies. |
| io_uring made no difference. | Netty on epoll. |
| Reading the clock for each key cut a bare map from 5.3 to 2.0 M lookups/s. | The lease is checked once per query. |
| G1 paused for 17 to 92 ms, ZGC for about 0.1 ms. | ZGC for servers, and values off the heap. |
| A paused former leader served stale reads in 12 of 12 tries under Ratis's linearizable mode, and in 0 of 24 under JRaft. | JRaft, behind an interface of our own. |
| In both, a submission that failed with "not leader" could still commit, and a wiped peer voted too soon and lost a write. | "Doubtful" is a result of its own at every layer, and G9 is ours to build. |
