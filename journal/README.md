# The journal

An entry records one decision or one bug. It describes the code as it was then, and its figures are of that commit.
For the product as it is today, read [the manual](../README.md#documentation).

- Start with [fencing-and-leases](fencing-and-leases.md) and [snapshots-by-ages](snapshots-by-ages.md).
- Each entry in [bugs](bugs) says how a bug showed, what caused it, how it was fixed and which test shows it. [Their index](bugs/README.md) gives each one's status today.
- A *shipped* entry describes a decision that went into the product, and a *record* a test or a measurement. One that is *not shipped* describes code that is only in the history. [Starting from the release](starting-from-the-release.md) says why.
- Models wrote the code, the tests and this journal. The testers, reviewers and trial users that it names were models too.

## The idea and its proofs

| Entry | Status |
|---|---|
| [What we take from earlier work on fencing and leases](fencing-and-leases.md) | Shipped |
| [Snapshots by ages](snapshots-by-ages.md) | Shipped |
| [One tag as a unit](one-tag-as-a-unit.md) | Shipped |
| [Modelling the protocol](modelling-the-protocol.md) | Shipped |
| [Simulating the shipped classes, with an oracle inside storage](simulation.md) | Shipped |
| [What rare seeds found after the lease changed](what-rare-seeds-found.md) | Shipped |

## Reads: the path of a query

| Entry | Status |
|---|---|
| [A thin transport, and a loop that is a lock](a-thin-transport.md) | Shipped |
| [What a read costs in the client](a-flat-read-path.md) | Shipped |
| [A flat hit and a flat write on the server](a-flat-server.md) | Shipped |
| [How near the server's hit path can come to a bare one](the-servers-hit-path.md) | Shipped |
| [Where a read's CPU goes, and what we did about it](read-speed.md) | Shipped |
| [Fewer messages for a busy server](fewer-messages.md) | Shipped |
| [A core for each loop](a-core-for-each-loop.md) | Shipped |
| [Whose turn on a core](whose-turn-on-a-core.md) | Shipped |
| [As many loops as the load needs](as-many-loops-as-needed.md) | Not shipped |
| [What TLS costs](tls-cost.md) | Shipped |
| [TLS records through the loop's own buffers](tls-records.md) | Not shipped |
| [A server warms up before it takes ranges](warming-up.md) | Shipped |
| [A client warms up in `ready()`](warming-a-client-up.md) | Shipped |
| [A cold cluster, and the JDK's ahead-of-time cache](a-cold-cluster.md) | Partly shipped |
| [The ordinary tail](the-ordinary-tail.md) | Partly shipped |
| [Large values without a copy](large-values-without-a-copy.md) | Shipped |
| [How many serving threads](how-many-serving-threads.md) | Shipped |
| [A cold path has no hot spot](a-cold-path-has-no-hot-spot.md) | Record |
| [Removing the rehearsal and the shortcuts by slice](what-the-cache-server-lost.md) | Not shipped |
| [Keep bulk work away from hits](bulk-work-beside-hits.md) | Not shipped |
| [What an idle cluster burns](an-idle-cluster.md) | Not shipped |
| [Answering "not found" without having seen the key](keys-that-do-not-exist.md) | Shipped |
| [A miss needs no quorum](a-miss-without-a-quorum.md) | Shipped |
| [A caller that finds the client idle sends its own request](callers-that-send.md) | Shipped |
| [A burst waits for the client's lock](a-burst-waits-for-the-lock.md) | Shipped |

## Copies and read leases

| Entry | Status |
|---|---|
| [Revalidation, read leases, and what they cost](client-copies.md) | Shipped |
| [Which copies a client keeps](client-admission.md) | Shipped |
| [Flat copies, and what a blocked thread costs](flat-copies.md) | Shipped |
| [Room for copies that grows, in slabs](room-for-copies.md) | Shipped |
| [A room that grows sooner, and values that are copied before the lock](a-room-that-grows-sooner.md) | Shipped |
| [Granting read leases without leaving the link's thread](read-leases-at-the-owner.md) | Shipped |
| [Lease a key only where that saves messages](leases-that-save-messages.md) | Shipped |
| [Read leases on quiet links](leases-on-quiet-links.md) | Shipped |
| [The tail of many light clients](many-light-clients.md) | Shipped |
| [One fetch for a crowd](one-fetch-for-a-crowd.md) | Shipped |
| [Repeaters for a crowd](repeaters-for-a-crowd.md) | Shipped |
| [Repeaters on full cores, and the onset of a crowd](repeaters-on-full-cores.md) | Shipped |
| [Keeping decoded values](keeping-decoded-values.md) | Shipped |

## Reads of keys that are being written

| Entry | Status |
|---|---|
| [Reads that overlap writes](reads-that-overlap-writes.md) | Shipped |
| [When the most read keys are the most written](reads-that-follow-writes.md) | Partly outdated |
| [Reads that wait for a commit](waiting-for-a-commit.md) | Shipped |
| [Spells of writes](spells-of-writes.md) | Shipped |
| [Second rounds and promises under stress](promises-under-stress.md) | Not shipped |
| [Warranties on trial](warranties-on-trial.md) | Shipped |

## Listings, batches and writes

| Entry | Status |
|---|---|
| [Lease a listing under its prefix's hash](leased-listings.md) | Shipped |
| [Listing from memory while the tag is written](listing-from-memory.md) | Shipped |
| [Listing hits on any loop](listing-hits-on-any-loop.md) | Shipped |
| [A check through nested groups](a-check-through-nested-groups.md) | Shipped |
| [Dropping a large table](dropping-a-large-table.md) | Not shipped |
| [Batches: claims in arrival order](claims-for-batches.md) | Shipped |
| [Batches on a busy tag](a-busy-tag.md) | Shipped |
| [Deadlines put writes in order](deadlines-order-writes.md) | Partly shipped |
| [Writes round a cut link](writes-round-a-cut-link.md) | Shipped |
| [What a write and a move cost](what-a-write-costs.md) | Shipped |
| [Roll calls order a killed client's last write](roll-calls.md) | Shipped |

## Memory and bytes

| Entry | Status |
|---|---|
| [Where the cache keeps its entries](cache-memory.md) | Partly shipped |
| [Memory that holds data](memory-that-holds-data.md) | Not shipped |
| [Memory for replies](memory-for-replies.md) | Shipped |
| [Bounding unfinished frames](unfinished-frames.md) | Shipped |
| [Compressing values](compressing-values.md) | Outdated |
| [Values are compressed by default](compressed-by-default.md) | Not shipped |
| [Compression ships as a switch](compression-as-a-switch.md) | Shipped |

## Overload

| Entry | Status |
|---|---|
| [Misses that collapsed storage](misses-that-collapsed-storage.md) | Shipped |
| [Admitting whole reads](admitting-whole-reads.md) | Partly outdated |
| [Turns for writers](turns-for-writers.md) | Shipped |
| [Where a backlog of reads should stand](a-window-for-reads.md) | Shipped |
| [A starved machine should cost time, not reads](a-starved-machine.md) | Partly outdated |
| [Pacing a surplus](pacing-a-surplus.md) | Partly outdated |
| [Where a surplus waits](where-a-surplus-waits.md) | Partly outdated |
| [A fleet that fell onto its storage](a-fleet-that-fell-onto-storage.md) | Not shipped |
| [A refusal is no turn](a-refusal-is-no-turn.md) | Not shipped |
| [Flow control for reads](flow-control-for-reads.md) | Not shipped |
| [Flow control for writes](flow-control-for-writes.md) | Not shipped |
| [Light links first, and a crowd that is slowed without being shed](light-links-first.md) | Not shipped |
| [One queue for each storage group](one-queue-for-each-storage-group.md) | Not shipped |
| [Retries on a beat](retries-on-a-beat.md) | Not shipped |
| [What a backup's read costs a starved cluster](what-a-backup-read-costs.md) | Shipped |
| [A stall that lasts](a-stall-that-lasts.md) | Partly outdated |
| [A flood that fills every window at once](a-flood-that-fills-every-window.md) | Partly outdated |
| [A budget for writes](a-budget-for-writes.md) | Shipped |
| [A third of the servers die at the peak](a-third-dies-at-the-peak.md) | Partly shipped |
| [A flood of refusals](a-flood-of-refusals.md) | Not shipped |

## Ownership and moves

| Entry | Status |
|---|---|
| [What the controller replicates](what-the-controller-replicates.md) | Shipped |
| [A move in one commit of the controllers](a-move-in-one-commit.md) | Shipped |
| [A move that falls back](a-move-that-falls-back.md) | Shipped |
| [A gap in the table of fallbacks, and a harness that could not see it](a-gap-in-the-fallbacks.md) | Partly shipped |
| [Moving a range only to a server that can serve it](moving-only-to-a-fit-server.md) | Shipped |
| [Reads are never held, and storage is rationed by concurrency](reads-during-moves.md) | Shipped |
| [Copying a range while it moves](warm-hand-over.md) | Shipped |
| [A hand-over costs what changed](hand-over-by-changes.md) | Shipped |
| [The pace of a hand-over](pacing-a-hand-over.md) | Shipped |
| [A sharder that settles](a-sharder-that-settles.md) | Shipped |
| [No reserved token, and tokens that age only for tombstones](no-reserved-token.md) | Partly shipped |
| [Which ranges get fresh tokens first](recovering-lost-guards.md) | Shipped |
| [Zones](zones.md) | Shipped |
| [Ranges go where there is room](ranges-go-where-there-is-room.md) | Shipped |

## Leases and failed servers

| Entry | Status |
|---|---|
| [A short lease without storms](a-short-lease-without-storms.md) | Shipped |
| [When not to expire a lease](when-not-to-expire.md) | Shipped |
| [Renewing a lease from storage](renewing-a-lease-from-storage.md) | Shipped |
| [What a dead server costs the others](when-a-server-dies.md) | Shipped |
| [A mass takeover](a-mass-takeover.md) | Shipped |
| [A slow or unreachable owner](a-slow-or-unreachable-owner.md) | Shipped |
| [Relayed writes hid an owner that was cut off](relayed-writes-hid-a-cut-owner.md) | Shipped |
| [How the client tells of failure, and notices it](client-failures.md) | Shipped |
| [No timer waits on the wall clock](no-timer-on-the-wall-clock.md) | Shipped |
| [Restarting everything, and running short of CPU](restarting-everything.md) | Shipped |

## Storage

| Entry | Status |
|---|---|
| [Where a guard lives, and what it means to lose one](guards-in-tablets.md) | Shipped |
| [Moving tablets, and who decides](moving-tablets.md) | Shipped |
| [A moving tablet is frozen for 2 s at most](a-bounded-freeze.md) | Shipped |
| [A tick that ignores quiet tablets](a-tick-that-ignores-quiet-tablets.md) | Shipped |
| [What a write costs in storage](write-path-in-storage.md) | Shipped |
| [A quick commit](a-quick-commit.md) | Shipped |
| [A small commit beside the floor](a-small-commit.md) | Not shipped |
| [A node that uses its machine](a-node-that-uses-its-machine.md) | Shipped |
| [Storage at the release](storage-at-the-release.md) | Shipped |
| [The commit tail, and what a commit costs](the-commit-tail.md) | Shipped |
| [What a write costs beside the floor](what-a-write-costs-beside-the-floor.md) | Partly shipped |
| [Writing a value once](writing-a-value-once.md) | Not shipped |
| [Filters in parts](filters-in-parts.md) | Shipped |
| [Cliffs that appear only at size](cliffs-in-storage.md) | Partly shipped |
| [What a full disk still takes](a-full-disk.md) | Shipped |
| [Connections to a storage node](connections-to-a-storage-node.md) | Shipped |
| [What storage assumes of RocksDB](checking-rocksdb.md) | Shipped |
| [A slow storage node](a-slow-storage-node.md) | Shipped |

## Replication

| Entry | Status |
|---|---|
| [Which Raft library, and how much of it](choosing-a-raft-library.md) | Shipped |
| [What JRaft really does](checking-jraft.md) | Shipped |
| [A log that outruns its snapshots](a-bounded-log.md) | Shipped |
| [A copy that outlives its leader](a-copy-that-outlives-its-leader.md) | Shipped |
| [A lease for storage's leaders](a-lease-for-storage-leaders.md) | Shipped |
| [When a storage leader fails, or a follower catches up](a-storage-leader-fails.md) | Shipped |
| [A leader with slow links makes way](a-leader-with-slow-links.md) | Shipped |
| [A leader that only its followers can hear](reaching-a-cut-off-leader.md) | Shipped |

## Old and lost disks

| Entry | Status |
|---|---|
| [Recognising a disk that has forgotten](recognising-old-disks.md) | Shipped |
| [A voter is one start of one node](a-voter-is-one-start.md) | Shipped |
| [Who remembers how far a storage group had come](witnesses-for-storage.md) | Shipped |
| [A log knows its ancestry](a-log-knows-its-ancestry.md) | Partly outdated |
| [Putting admission where a search can reach it](testing-admission.md) | Shipped |
| [When the controllers go back in time and storage does not](storage-has-the-last-word.md) | Shipped |
| [Storage vouches for the controllers](storage-vouches-for-controllers.md) | Shipped |
| [Vouching and renewing group by group](vouching-group-by-group.md) | Partly shipped |
| [Which cluster is this?](which-cluster-is-this.md) | Shipped |
| [A cluster is founded only on an operator's word](founding-on-a-word.md) | Shipped |
| [A cluster that gives up writes takes a new id](a-new-id-for-a-new-history.md) | Partly outdated |
| [A forgotten move needs a recovery](a-forgotten-move-needs-a-recovery.md) | Shipped |
| [Writing off a storage group](writing-off-a-group.md) | Not shipped |
| [A replica as its group's witness](a-replica-as-its-groups-witness.md) | Shipped |
| [Reminders from outside a group](reminders-from-outside-a-group.md) | Shipped |
| [No deletion without proof](no-deletion-without-proof.md) | Shipped |
| [The storage nodes keep the end of every group](the-ends-of-groups.md) | Shipped |
| [Nothing follows a restore](nothing-follows-a-restore.md) | Shipped |
| [What only the controllers know is kept in storage too](the-controllers-charter.md) | Shipped |
| [Which rollbacks can be noticed](rollbacks-that-go-unnoticed.md) | Shipped |

## Backups and loading

| Entry | Status |
|---|---|
| [A backup of one instant](a-backup-of-one-instant.md) | Shipped |
| [A backup that hides another](a-backup-that-hides-another.md) | Shipped |
| [A cluster opens once](a-cluster-opens-once.md) | Shipped |
| [Sharing an import, a backup or a restore](sharing-bulk-jobs.md) | Not shipped |
| [A load in pieces](a-load-in-pieces.md) | Shipped |
| [An export is of one instant](an-export-of-one-instant.md) | Shipped |
| [Backups and exports in parallel](backups-and-exports-in-parallel.md) | Shipped |
| [Sorting an import](sorting-an-import.md) | Shipped |
| [Loads straight into storage](loads-straight-into-storage.md) | Shipped |
| [Where a load's time goes](where-a-loads-time-goes.md) | Shipped |

## PostgreSQL

| Entry | Status |
|---|---|
| [Enforcing guards in PostgreSQL](guards-in-postgres.md) | Shipped |
| [What the store assumes of PostgreSQL](checking-postgres.md) | Shipped |
| [A database that goes back in time](a-database-that-goes-back.md) | Shipped |
| [Doubt about a database stops the work](doubt-about-a-database-stops-the-work.md) | Shipped |
| [On PostgreSQL, no write without the controllers' record](no-write-without-a-record.md) | Shipped |
| [A database that others set up, pool and maintain](a-database-shared-with-others.md) | Partly shipped |
| [Maintenance of PostgreSQL is no damage](maintenance-is-no-damage.md) | Shipped |
| [A hot key during a dump, and what one database carries](a-hot-key-during-a-dump.md) | Not shipped |
| [Fronting a team's existing tables](fronting-tables.md) | Shipped |
| [Rounds for fronted commits](rounds-for-fronted-commits.md) | Shipped |
| [Making fronting cheap for the database](cheap-fronting.md) | Shipped |
| [Fronting Iceberg's JDBC catalog](an-iceberg-catalog.md) | Shipped |
| [Comparing fronted reads with SQL, by seed](comparing-fronted-reads-with-sql.md) | Shipped |
| [Proofs that a fronted database cannot forge](fronting-proofs.md) | Shipped |
| [Never choose a primary](never-choose-a-primary.md) | Shipped |
| [A login for each record](a-login-for-each-record.md) | Shipped |
| [The successor fences](the-successor-fences.md) | Shipped |

## The gateway and other languages

| Entry | Status |
|---|---|
| [Speaking Redis without inheriting its hazards](gateway.md) | Shipped |
| [A write through the gateway carries its own condition](writes-carry-their-conditions.md) | Shipped |
| [A read in steps through the gateway, and clients for Python and Node](a-read-in-steps-for-other-languages.md) | Shipped |
| [One protocol for blocking Python and asyncio](one-protocol-for-blocking-python-and-asyncio.md) | Shipped |
| [Copies in Python and Node](copies-in-python-and-node.md) | Shipped |
| [Transactions in the gateway](transactions-in-the-gateway.md) | Shipped |
| [Transactions that lose their connection, and Spring's lost errors](restarting-a-gateway.md) | Partly outdated |
| [Stalled clients and the gateway's memory](gateway-memory.md) | Shipped |
| [Keeping a Redis client that pauses](paused-readers.md) | Shipped |
| [The gateway's speed](gateway-speed.md) | Shipped |
| [Committing a pipeline's writes together](pipelined-writes.md) | Not shipped |
| [The obvious check is the right one](the-obvious-check.md) | Shipped |
| [The gateway's transactions only read](transactions-only-read.md) | Shipped |

## Linked mode

| Entry | Status |
|---|---|
| [Lending values to the application](linked-reads.md) | Shipped |
| [Eight linked servers behind a front end](linked-routing.md) | Shipped |
| [A linked snapshot with a few foreign keys](a-snapshot-of-hits-and-foreign-keys.md) | Not shipped |

## Operating and securing

| Entry | Status |
|---|---|
| [A Helm chart, tested without Kubernetes](a-chart-without-kubernetes.md) | Shipped |
| [Following a name to a new address](following-a-name.md) | Shipped |
| [Finding hot keys that no server sees](hot-keys-from-copies.md) | Shipped |
| [Operators at the worst moment](operators-at-the-worst-moment.md) | Shipped |
| [What status can know](what-status-can-know.md) | Not shipped |
| [Certificates, users and secrets](credentials.md) | Shipped |
| [Users and keys that were written by hand](hand-written-security-files.md) | Shipped |
| [A withdrawn prefix ends all that a link holds](what-a-prefix-covers.md) | Shipped |
| [Working with one release back, and refusing what is older](one-release-back.md) | Shipped |
| [Checking an upgrade](checking-an-upgrade.md) | Shipped |
| [How long a command takes to start](starting-a-command.md) | Shipped |
| [Living inside a framework](living-inside-a-framework.md) | Shipped |
| [A version for the whole cluster](a-cluster-version.md) | Shipped |
| [A withdrawal that is confirmed](a-withdrawal-that-is-confirmed.md) | Shipped |
| [A floor under the list of users](a-floor-for-users.md) | Shipped |

## The code

| Entry | Status |
|---|---|
| [Starting from the release](starting-from-the-release.md) | Shipped |
| [One transport, with one protocol to a connection](one-transport.md) | Shipped |
| [Messages are records, and their codec is derived](records-as-messages.md) | Shipped |
| [What the transport assumes of Netty](checking-netty.md) | Shipped |
| [Packages for the client's parts](client-packages.md) | Shipped |
| [What became of the bugs of 0.4.1](what-became-of-the-bugs-of-0.4.1.md) | Record |
| [Six changes on one machine](six-changes-on-one-machine.md) | Record |
| [What ships, and what only tests](what-ships-and-what-only-tests.md) | Shipped |
| [The cache's rooms, and one meaning for each word](rooms-and-words.md) | Shipped |

## Fault tests

| Entry | Status |
|---|---|
| [A cluster of real processes on one machine](local-clusters.md) | Record |
| [A proxy for faults](a-proxy-for-faults.md) | Record |
| [Checking histories](checking-histories.md) | Record |
| [Showing that a late write meets the guard](a-write-that-meets-the-guard.md) | Record |
| [What the scenarios found](what-the-scenarios-found.md) | Record |
| [A long run of chaos: its memory, and steps of the wall clock](long-chaos.md) | Partly shipped |
| [Checking the promises a second way](independent-audit.md) | Partly shipped |
| [An independent check of 0.4.0](independent-check-of-0.4.0.md) | Record |
| [An independent check of 0.5.0](independent-check-of-0.5.0.md) | Record |
| [Where the manual was weaker than the promises](checking-the-manual.md) | Record |
| [A test run in lanes](a-test-run-in-lanes.md) | Record |
| [A shorter build](a-shorter-build.md) | Not shipped |
| [What became of the 56 tests that 0.3.2 expected to fail](the-56-tests-that-were-expected-to-fail.md) | Record |
| [What became of the 90 tests that 0.4.1 expected to fail](the-90-tests-that-were-expected-to-fail.md) | Record |
| [Testing 0.4.0 again, and then its fixes](testing-0.4.0-again.md) | Record |
| [Service in a steady state](service-in-a-steady-state.md) | Record |
| [Testing the first fixes of 0.4.1, and then the next](testing-the-first-fixes-of-0.4.1.md) | Record |
| [Testing 298e35fa, and the fixes after it](testing-the-later-fixes-of-0.4.1.md) | Record |
| [Testing ff962eb8, and the last fixes of 0.4.1](testing-the-last-fixes-of-0.4.1.md) | Record |
| [A review of the tests that changed since 0.4.0](a-review-of-the-tests-since-0.4.0.md) | Record |
| [What became of the bugs of 0.4.0](what-became-of-the-bugs-of-0.4.0.md) | Record |
| [The scripts of the old bugs, run on 0.5.0](the-old-bugs-scripts-on-0.5.0.md) | Record |
| [Where the missed limits went](where-the-missed-limits-went.md) | Record |
| [A test run that starts with Maven](a-test-run-that-starts-with-maven.md) | Shipped |
| [Independent tests of 0.5.0, and of the first fixes for 0.6.0](independent-tests-of-the-first-fixes.md) | Record |

## Measuring

| Entry | Status |
|---|---|
| [Making the comparison fair](fair-benchmark.md) | Record |
| [The baseline](baseline.md) | Record |
| [Benchmarking one busy client](benchmarking-one-busy-client.md) | Record |
| [Measuring what applications do](measuring-surges.md) | Not shipped |
| [The floor, and what was tried to reach it](the-floor.md) | Not shipped |
| [Tracing slow queries](tracing-slow-queries.md) | Record |
| [Which rule explains each miss of the read path](what-explains-the-misses.md) | Record |
| [Figures, by release](figures-by-release.md) | Partly shipped |
| [Release 0.3.2 under the new benchmarks](figures-of-release-0.3.2.md) | Record |
| [What the fixes after 7c8a25b4 cost in speed](what-the-fixes-cost.md) | Record |
| [Figures on the way to 0.4.0](figures-on-the-way-to-0.4.0.md) | Record |

## Many machines

| Entry | Status |
|---|---|
| [What broke between 12 and 129 machines](scaling-out.md) | Record |
| [Six hundred clients and a hundred servers](six-hundred-clients.md) | Partly shipped |
| [A thousand servers](a-thousand-servers.md) | Record |
| [Ten times the data, and what levels off](ten-times-the-data.md) | Record |
| [Power loss, partitions and replacements on separate machines](faults-on-separate-machines.md) | Partly shipped |
| [Three questions for many machines](three-questions-for-many-machines.md) | Record |
| [Three hundred million keys](three-hundred-million-keys.md) | Record |
| [Where the time goes with 600 client processes, in 0.5.0](where-the-time-goes-in-0.5.0.md) | Record |

## Only in the history

These designs were built or begun, and left out.

| Design | Commit | Entry |
|---|---|---|
| The thin transport on the JDK's selector | 051a6a11 | [a-thin-transport](a-thin-transport.md) |
| Holding the reads of a key that is being written | 5d493c13 | [one-fetch-for-a-crowd](one-fetch-for-a-crowd.md) |
| A spell of writes in the class archive, never measured | d91d7713 | [warming-up](warming-up.md) |
| One message for a round of fronted commits | 0dda0bdd | [fronting-tables](fronting-tables.md) |
| Other forms of the client's lock | 3a29c3e3 | [a-thin-transport](a-thin-transport.md) |
| Values copied outside that lock, and a lock that waiters claim | 50cefc01, 4beb5253 | [a-burst-waits-for-the-lock](a-burst-waits-for-the-lock.md) |
| Commits with fewer hand-offs | f2cba71b | [a-small-commit](a-small-commit.md) |
| The rig that timed storage beside 0.4.1 | 862a66c0 | [storage-at-the-release](storage-at-the-release.md) |
| Spare threads that spin in a burst, and a replay of 300 million keys | 4bb1cce0 | [a-room-that-grows-sooner](a-room-that-grows-sooner.md) |
| Direct writes to the log | 3db8a614 | [what-a-write-costs-beside-the-floor](what-a-write-costs-beside-the-floor.md) |
| Expanding values outside the lock, never measured | 68df83ca | [compression-as-a-switch](compression-as-a-switch.md) |
| Keeping links through a stall | cb6b6eb8 | [what-a-backup-read-costs](what-a-backup-read-costs.md) |
| Switches for read spacing, a script that times two builds in turn, and counts of what follows a kill | 15346fbe | [repeaters-on-full-cores](repeaters-on-full-cores.md), [a-third-dies-at-the-peak](a-third-dies-at-the-peak.md) |
| Large frames in turns, polling within a fan-out, and a log of long turns | 501d1f1a, 57766d7e, 6fd13189 | [the-ordinary-tail](the-ordinary-tail.md) |
