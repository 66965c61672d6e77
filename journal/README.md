# The journal

Each entry records one decision: the problem, the options with their figures, and what failed. An entry describes the code as it was then, and its figures
are of that commit. For the product as it is today, read [the manual](../README.md#documentation).

Start with [fencing-and-leases](fencing-and-leases.md), [snapshots-by-ages](snapshots-by-ages.md) and [the-floor](the-floor.md).

| Status | Meaning |
|---|---|
| current | The decision stands, or the entry is a record of runs that nothing has contradicted |
| partly superseded | A later entry replaces a part. The `Status:` line of the older one says which |
| superseded | The mechanism has been removed |
| rejected | It was tried, and never shipped |

| Evidence | Meaning |
|---|---|
| reasoning | An argument, arithmetic, or the reading of a library's source |
| one run | One or two runs of each variant. Most ran on busy machines, where equal runs differ by a fifth or more, so trust only counts and large differences |
| repeated runs | Three or more runs or turns of the main variants, also mostly on busy machines |
| tests | Tests or seeded simulations check the behaviour. They say nothing of speed |
| model | Spin has searched a small model of the rule, and found the bugs that were planted in it |

Statuses and evidence are model-labelled, from reading the entries beside the code.

## Ownership: leases, tokens and moves

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [fencing-and-leases](fencing-and-leases.md) | Why a new owner installs its token in storage before it reads | current | reasoning, one run |
| [what-the-controller-replicates](what-the-controller-replicates.md) | What the controllers log, and what they forget at a failover | partly superseded by [no-reserved-token](no-reserved-token.md) | reasoning |
| [no-reserved-token](no-reserved-token.md) | A move commits its grant and then its fence. Tokens age only after a delete | current | one run |
| [a-move-in-one-commit](a-move-in-one-commit.md) | Lending a move its token, to save one commit | **superseded** by [no-reserved-token](no-reserved-token.md) | repeated runs, model |
| [a-move-that-falls-back](a-move-that-falls-back.md) | Finishing a move while the controllers are down | partly superseded by [no-reserved-token](no-reserved-token.md) | model, tests, one run |
| [a-gap-in-the-fallbacks](a-gap-in-the-fallbacks.md) | A race between threads in that fallback | current | tests |
| [moving-only-to-a-fit-server](moving-only-to-a-fit-server.md) | Checking that a move's target can serve | current | tests |
| [renewing-a-lease-from-storage](renewing-a-lease-from-storage.md) | Hits and writes while all controllers are down | partly superseded by [vouching-group-by-group](vouching-group-by-group.md) | model, tests, one run |
| [a-short-lease-without-storms](a-short-lease-without-storms.md) | A lease of 2 s that a busy machine does not keep losing | current | tests, one run |
| [when-not-to-expire](when-not-to-expire.md) | Keeping leases through an outage of the controllers | current | reasoning, tests |
| [recovering-lost-guards](recovering-lost-guards.md) | Which ranges get fresh tokens first | current | tests, one run |
| [a-mass-takeover](a-mass-takeover.md) | Taking over 50,000 ranges at once | current | repeated runs |
| [when-a-server-dies](when-a-server-dies.md) | What a dead server costs the others | partly superseded by [a-short-lease-without-storms](a-short-lease-without-storms.md) | one run |
| [zones](zones.md) | Spreading replicas and backup servers over zones | current | tests, one run |
| [a-sharder-that-settles](a-sharder-that-settles.md) | Why the sharder chased noise and surges | current | tests |
| [relayed-writes-hid-a-cut-owner](relayed-writes-hid-a-cut-owner.md) | How a way round a cut link hid the cut from the controllers | current | tests |

## Restored, cloned and replaced nodes

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [a-voter-is-one-start](a-voter-is-one-start.md) | Admitting a Raft replica whose disk may be old | current | model, tests |
| [recognising-old-disks](recognising-old-disks.md) | The first design for that, which lost writes | **superseded** by [a-voter-is-one-start](a-voter-is-one-start.md) | tests |
| [witnesses-for-storage](witnesses-for-storage.md) | Who remembers how far a storage group had come | current | tests, one run |
| [storage-has-the-last-word](storage-has-the-last-word.md) | What storage checks when the controllers go back in time | current | model, tests |
| [storage-vouches-for-controllers](storage-vouches-for-controllers.md) | How a new leader learns that it is out of date | partly superseded by [vouching-group-by-group](vouching-group-by-group.md) | model, tests |
| [vouching-group-by-group](vouching-group-by-group.md) | Going on while one storage group is silent | current | model, tests, one run |
| [which-cluster-is-this](which-cluster-is-this.md) | Following a cluster that was created anew, and no other | current | reasoning, tests |
| [restarting-everything](restarting-everything.md) | Where the time goes when all nodes restart | current | one run |
| [writing-off-a-group](writing-off-a-group.md) | Restoring only the tablets of a group that lost every disk | current | tests |

## Reads, snapshots and listings

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [snapshots-by-ages](snapshots-by-ages.md) | Reading several keys as of one instant, in one round trip | current | model, repeated runs |
| [reads-that-overlap-writes](reads-that-overlap-writes.md) | Reading a key that is being written | current | repeated runs |
| [waiting-for-a-commit](waiting-for-a-commit.md) | The earlier way, in which such a read waited | partly superseded by [reads-that-overlap-writes](reads-that-overlap-writes.md) | repeated runs |
| [reads-that-follow-writes](reads-that-follow-writes.md) | When the most read keys are also the most written | current | repeated runs |
| [reads-during-moves](reads-during-moves.md) | Why no read waits for a move | partly superseded by [one-queue-for-each-storage-group](one-queue-for-each-storage-group.md) | reasoning |
| [a-slow-or-unreachable-owner](a-slow-or-unreachable-owner.md) | Hedged reads, and reads through a backup server | partly superseded by [one-queue-for-each-storage-group](one-queue-for-each-storage-group.md) and [one-fetch-for-a-crowd](one-fetch-for-a-crowd.md) | one run |
| [one-fetch-for-a-crowd](one-fetch-for-a-crowd.md) | One transfer for all of a client's reads of a key | current | tests, one run |
| [keys-that-do-not-exist](keys-that-do-not-exist.md) | Answering "not found" from memory | current | one run |
| [listing-from-memory](listing-from-memory.md) | Listing a prefix while it is being written | current | reasoning, one run |
| [leased-listings](leased-listings.md) | Listings as copies, leased under their prefix | current | model, tests, one run |
| [a-check-through-nested-groups](a-check-through-nested-groups.md) | A permission check a level at a time, beside one value and SQL | current | one run |
| [dropping-a-large-table](dropping-a-large-table.md) | Dropping a table with any number of grants | current | tests |
| [promises-under-stress](promises-under-stress.md) | What second rounds cost, and what promises would gain | **rejected** for now | one run |

## Writes and batches

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [deadlines-order-writes](deadlines-order-writes.md) | Why a stalled write cannot undo a later one | current | model, tests |
| [writes-round-a-cut-link](writes-round-a-cut-link.md) | Relaying writes through another cache server | current | tests, one run |
| [claims-for-batches](claims-for-batches.md) | Checking and writing several keys at one instant | current | reasoning, tests |
| [a-busy-tag](a-busy-tag.md) | Committing the queued batches of one tag together | current | repeated runs |
| [client-failures](client-failures.md) | How the client reports an outcome, and detects a silent server | partly superseded by [which-cluster-is-this](which-cluster-is-this.md) and [writes-round-a-cut-link](writes-round-a-cut-link.md) | reasoning, tests |

## Client copies and read leases

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [client-copies](client-copies.md) | What revalidation and leases save and cost | partly superseded by [leases-on-quiet-links](leases-on-quiet-links.md) and [leases-that-save-messages](leases-that-save-messages.md) | one run |
| [client-admission](client-admission.md) | Which copies a client keeps | partly superseded by [room-for-copies](room-for-copies.md) | one run |
| [read-leases-at-the-owner](read-leases-at-the-owner.md) | Granting and recalling leases between threads | partly superseded by [leases-on-quiet-links](leases-on-quiet-links.md) and [leases-that-save-messages](leases-that-save-messages.md) | reasoning, tests |
| [leases-on-quiet-links](leases-on-quiet-links.md) | Keeping leases on links that are seldom used | current | model, tests, one run |
| [leases-that-save-messages](leases-that-save-messages.md) | Not leasing a key that keeps changing | current | reasoning, tests |
| [flat-copies](flat-copies.md) | Keeping copies out of the garbage collector's way | current | repeated runs |
| [room-for-copies](room-for-copies.md) | Room that grows with the heap, in slabs | current | one run, tests |
| [keeping-decoded-values](keeping-decoded-values.md) | Parsed values, kept by version | current | tests |

## Overload and flow control

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [flow-control-for-reads](flow-control-for-reads.md) | One window and queue for a client's reads | current | tests, repeated runs |
| [flow-control-for-writes](flow-control-for-writes.md) | Where a surplus of writes waits | partly superseded by [light-links-first](light-links-first.md) | tests, one run |
| [one-queue-for-each-storage-group](one-queue-for-each-storage-group.md) | How a cache server queues and sheds misses | current | tests |
| [a-window-for-reads](a-window-for-reads.md) | Keeping a link's backlog in the client | current | repeated runs |
| [memory-for-replies](memory-for-replies.md) | Bounding the replies that clients have not read | current | repeated runs |
| [unfinished-frames](unfinished-frames.md) | Bounding half-sent requests | current | tests, one run |
| [where-a-surplus-waits](where-a-surplus-waits.md) | The first design for overload | **superseded** by [flow-control-for-reads](flow-control-for-reads.md) and [flow-control-for-writes](flow-control-for-writes.md) | one run |
| [pacing-a-surplus](pacing-a-surplus.md) | The second design, and `BulkWriter` | partly superseded by [flow-control-for-reads](flow-control-for-reads.md) and [flow-control-for-writes](flow-control-for-writes.md) | one run |
| [a-starved-machine](a-starved-machine.md) | Overload rules on a machine that is short of CPU | partly superseded by [flow-control-for-reads](flow-control-for-reads.md) and [flow-control-for-writes](flow-control-for-writes.md) | one run |
| [fewer-messages](fewer-messages.md) | Holding reads back to fill a message | **superseded** by [flow-control-for-reads](flow-control-for-reads.md) | repeated runs |
| [light-links-first](light-links-first.md) | A light link beside a crowd of writers | current | tests, repeated runs |
| [a-refusal-is-no-turn](a-refusal-is-no-turn.md) | Why one client starved after a spike | current | tests |
| [retries-on-a-beat](retries-on-a-beat.md) | Retries in an outage that share their messages | current | one run |

## The cache server's memory and hand-overs

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [cache-memory](cache-memory.md) | Entries in segments off the heap, and their eviction | partly superseded by [one-tag-as-a-unit](one-tag-as-a-unit.md), [keys-that-do-not-exist](keys-that-do-not-exist.md) and [memory-that-holds-data](memory-that-holds-data.md) | one run |
| [memory-that-holds-data](memory-that-holds-data.md) | Segments for mid-sized values | current | one run |
| [one-tag-as-a-unit](one-tag-as-a-unit.md) | Letting one tag fill a server, and moving it | current | tests, one run |
| [warm-hand-over](warm-hand-over.md) | Copying a range's entries while it moves | partly superseded by [hand-over-by-changes](hand-over-by-changes.md) | one run |
| [hand-over-by-changes](hand-over-by-changes.md) | Checking only the keys that changed during the copy | current | model, one run |
| [pacing-a-hand-over](pacing-a-hand-over.md) | How long a move waits for its copy | partly superseded by [bulk-work-beside-hits](bulk-work-beside-hits.md) | one run |
| [bulk-work-beside-hits](bulk-work-beside-hits.md) | Keeping hand-overs, maps and resizing off the serving threads | current | tests, one run |
| [warming-up](warming-up.md) | Made-up traffic before a server joins | **superseded** by [what-the-cache-server-lost](what-the-cache-server-lost.md) | one run |
| [what-the-cache-server-lost](what-the-cache-server-lost.md) | Why that warm-up and two shortcuts were removed | current | reasoning |
| [compressing-values](compressing-values.md) | Compressing values in the client | **superseded** by [compressed-by-default](compressed-by-default.md) | one run |
| [compressed-by-default](compressed-by-default.md) | LZ4 once, at the client, and which copies stay expanded | current | one run, tests |

## The speed of reads

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [the-floor](the-floor.md) | What a bare program pays for the same messages | current | repeated runs |
| [read-speed](read-speed.md) | The first profiles | partly superseded by [the-servers-hit-path](the-servers-hit-path.md) and [the-floor](the-floor.md) | one run |
| [the-servers-hit-path](the-servers-hit-path.md) | The server's cost for a hit, beside a prototype | current | repeated runs |
| [a-flat-server](a-flat-server.md) | Hits that allocate nothing | partly superseded by [what-the-cache-server-lost](what-the-cache-server-lost.md) | repeated runs |
| [a-flat-read-path](a-flat-read-path.md) | The client's cost for a read | current | repeated runs |
| [what-explains-the-misses](what-explains-the-misses.md) | Which rule explains each missed target | current | repeated runs |
| [tracing-slow-queries](tracing-slow-queries.md) | Finding where a slow query's time went | current | one run |
| [whose-turn-on-a-core](whose-turn-on-a-core.md) | Thread priorities | partly superseded by [a-core-for-each-loop](a-core-for-each-loop.md) | repeated runs |
| [a-core-for-each-loop](a-core-for-each-loop.md) | Pinning the serving threads, and lowering the compilers | current | repeated runs |
| [as-many-loops-as-needed](as-many-loops-as-needed.md) | A client's loops, and a server's threads | current | one run, tests |
| [a-cold-cluster](a-cold-cluster.md) | What a cold cluster costs, and the JDK's ahead-of-time cache | current | one run |

## Replication and storage

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [choosing-a-raft-library](choosing-a-raft-library.md) | Why JRaft, and how much of it | current | one run |
| [guards-in-tablets](guards-in-tablets.md) | Where guards are stored, and what losing one means | current | reasoning |
| [a-lease-for-storage-leaders](a-lease-for-storage-leaders.md) | Letting a storage leader answer without a quorum | current | model, tests, repeated runs |
| [a-miss-without-a-quorum](a-miss-without-a-quorum.md) | Using that lease for misses | current | one run |
| [a-storage-leader-fails](a-storage-leader-fails.md) | Quick elections, and followers that catch up | current | one run |
| [a-leader-with-slow-links](a-leader-with-slow-links.md) | Replacing a leader whose links are slow | current | tests, one run |
| [reaching-a-cut-off-leader](reaching-a-cut-off-leader.md) | Reaching a leader through a follower | current | tests, one run |
| [moving-tablets](moving-tablets.md) | Moving tablets between groups, and balancing them | partly superseded by [a-bounded-freeze](a-bounded-freeze.md) | tests |
| [a-bounded-freeze](a-bounded-freeze.md) | Freezing a moving tablet for 2 s at most | current | tests, one run |
| [a-bounded-log](a-bounded-log.md) | Bounding the Raft log | current | tests |
| [a-full-disk](a-full-disk.md) | What a full disk still accepts | current | tests, one run |
| [ten-times-the-data](ten-times-the-data.md) | 40 GB on twelve machines | current | one run |
| [cliffs-in-storage](cliffs-in-storage.md) | Costs that appear only with much data | partly superseded by [a-copy-that-outlives-its-leader](a-copy-that-outlives-its-leader.md) | one run |
| [no-timer-on-the-wall-clock](no-timer-on-the-wall-clock.md) | Libraries that waited on the wall clock | current | one run |
| [a-copy-that-outlives-its-leader](a-copy-that-outlives-its-leader.md) | A refill that goes on after an election, at half the disk | current | tests, one run |

## The cost of a write

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [the-commit-tail](the-commit-tail.md) | The Raft log as a ring of files | partly superseded by [what-a-write-costs-beside-the-floor](what-a-write-costs-beside-the-floor.md) | one run |
| [write-path-in-storage](write-path-in-storage.md) | RocksDB's options, and batching | partly superseded by [a-quick-commit](a-quick-commit.md) | repeated runs |
| [a-quick-commit](a-quick-commit.md) | Where a commit's time goes | partly superseded by [what-a-write-costs](what-a-write-costs.md) and [no-timer-on-the-wall-clock](no-timer-on-the-wall-clock.md) | repeated runs |
| [what-a-write-costs](what-a-write-costs.md) | A write and a move, step by step | partly superseded by [no-reserved-token](no-reserved-token.md) | repeated runs |
| [what-a-write-costs-beside-the-floor](what-a-write-costs-beside-the-floor.md) | A write beside a bare replicated commit | current | repeated runs |
| [writing-a-value-once](writing-a-value-once.md) | The log as a value's only home | **rejected** for now | one run |
| [an-idle-cluster](an-idle-cluster.md) | What an idle cluster burns | current | one run |

## PostgreSQL

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [guards-in-postgres](guards-in-postgres.md) | Enforcing guards with procedures and one advisory lock | partly superseded by [a-database-shared-with-others](a-database-shared-with-others.md) | tests, one run |
| [a-database-that-goes-back](a-database-that-goes-back.md) | Detecting a fail-over or a restore that lost commits | current | tests, repeated runs |
| [a-database-shared-with-others](a-database-shared-with-others.md) | Poolers, TLS, `VACUUM FULL` and long transactions | current | tests, one run |
| [a-hot-key-during-a-dump](a-hot-key-during-a-dump.md) | A hot key under an old snapshot, and what one database carries | current | tests, one run |

## The transport and security

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [one-transport](one-transport.md) | One transport for every link | current | reasoning, one run |
| [records-as-messages](records-as-messages.md) | Deriving codecs from Java records | current | reasoning, repeated runs |
| [tls-cost](tls-cost.md) | What TLS costs | partly superseded by [tls-records](tls-records.md) | repeated runs |
| [tls-records](tls-records.md) | Encrypting in the event loop's own buffers | current | tests, repeated runs |
| [credentials](credentials.md) | Certificates for roles, and users in a file | current | reasoning, tests |
| [hand-written-security-files](hand-written-security-files.md) | Mistakes in the users file, and the forms of keys | current | tests |
| [what-a-prefix-covers](what-a-prefix-covers.md) | What ends when a user loses a prefix | current | tests |

## The gateway and linked mode

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [gateway](gateway.md) | Speaking Redis without its retries | partly superseded by [pipelined-writes](pipelined-writes.md) and [transactions-in-the-gateway](transactions-in-the-gateway.md) | tests, repeated runs |
| [transactions-in-the-gateway](transactions-in-the-gateway.md) | `MULTI` and `WATCH` as a snapshot and a batch | current | reasoning |
| [pipelined-writes](pipelined-writes.md) | Committing a pipeline's writes together | current | tests, repeated runs |
| [restarting-a-gateway](restarting-a-gateway.md) | Transactions that lose their connection | current | tests, one run |
| [gateway-memory](gateway-memory.md) | Stalled clients and the gateway's memory | partly superseded by [paused-readers](paused-readers.md) | one run |
| [paused-readers](paused-readers.md) | Keeping a Redis client that pauses | current | tests, one run |
| [gateway-speed](gateway-speed.md) | What the extra hop costs | current | repeated runs |
| [linked-reads](linked-reads.md) | Lending values to the application | current | repeated runs |
| [linked-routing](linked-routing.md) | Routing queries to linked servers | partly superseded by [a-snapshot-of-hits-and-foreign-keys](a-snapshot-of-hits-and-foreign-keys.md) | one run |
| [a-snapshot-of-hits-and-foreign-keys](a-snapshot-of-hits-and-foreign-keys.md) | One snapshot of local and remote keys | current | tests, repeated runs |
| [living-inside-a-framework](living-inside-a-framework.md) | Running on a framework's version of Netty | current | tests |

## Backups and operation

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [a-backup-of-one-instant](a-backup-of-one-instant.md) | A consistent, incremental backup | current | tests, one run |
| [a-backup-that-hides-another](a-backup-that-hides-another.md) | Silent losses in backup, restore and import | current | tests |
| [what-status-can-know](what-status-can-know.md) | What `status` and the alerts can tell | current | tests, one run |
| [starting-a-command](starting-a-command.md) | How long the command line takes to start | current | repeated runs |
| [local-clusters](local-clusters.md) | Running real clusters on one machine | current | reasoning, tests |
| [sharing-bulk-jobs](sharing-bulk-jobs.md) | Imports, backups and restores that are shared and resumed | current | tests, one run |

## Checking the promises

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [simulation](simulation.md) | Running the shipped classes from a seed | current | tests |
| [what-rare-seeds-found](what-rare-seeds-found.md) | Bugs that took thousands of seeds | current | tests |
| [modelling-the-protocol](modelling-the-protocol.md) | The Spin models | partly superseded by [leases-on-quiet-links](leases-on-quiet-links.md) | model |
| [testing-admission](testing-admission.md) | Checking Raft's membership, which the simulation leaves out | current | model, tests |
| [checking-histories](checking-histories.md) | Checking linearizability and snapshots | current | tests |
| [a-proxy-for-faults](a-proxy-for-faults.md) | Holding a write in the network | current | reasoning |
| [a-write-that-meets-the-guard](a-write-that-meets-the-guard.md) | Showing that the held write is fenced | current | repeated runs |
| [what-the-scenarios-found](what-the-scenarios-found.md) | Bugs that needed real processes | current | one run |
| [operators-at-the-worst-moment](operators-at-the-worst-moment.md) | Replacing and restoring nodes under load | current | one run |
| [long-chaos](long-chaos.md) | Long runs, and stepped wall clocks | current | tests, one run |
| [checking-an-upgrade](checking-an-upgrade.md) | Upgrading a node at a time | current | repeated runs |
| [faults-on-separate-machines](faults-on-separate-machines.md) | Power loss and partitions on real machines | current | one run |
| [independent-audit](independent-audit.md) | A second checker, written from the manual | current | repeated runs |
| [a-shorter-build](a-shorter-build.md) | Where the build spent its time | current | one run |

## What the code assumes of its libraries

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [checking-jraft](checking-jraft.md) | JRaft | current | reasoning, tests |
| [checking-rocksdb](checking-rocksdb.md) | RocksDB | current | reasoning, tests |
| [checking-netty](checking-netty.md) | Netty | current | reasoning, tests |
| [checking-postgres](checking-postgres.md) | PostgreSQL and its driver | current | reasoning, tests |

## Benchmarks and scale

| Entry | Subject | Status | Evidence |
|---|---|---|---|
| [fair-benchmark](fair-benchmark.md) | Tuning the peers, and checking every answer | current | one run |
| [measuring-surges](measuring-surges.md) | Measuring the calls and the bursts that applications have | current | one run |
| [baseline](baseline.md) | The first commit that was measured | current | one run |
| [figures-by-release](figures-by-release.md) | Every run behind the published figures | current | repeated runs |
| [a-thousand-servers](a-thousand-servers.md) | The controllers with 1,000 servers | current | one run |
| [scaling-out](scaling-out.md) | From 12 machines to 129 | current | one run |
| [a-fleet-that-fell-onto-storage](a-fleet-that-fell-onto-storage.md) | A collapse under saturated storage, which is not fixed | current | one run |
| [six-hundred-clients](six-hundred-clients.md) | 600 clients on 100 servers | current | one run |
