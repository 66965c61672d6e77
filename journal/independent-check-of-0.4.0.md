# An independent check of 0.4.0

The checks were written from the design and the manual, apart from the code, and all judgements are model-labelled.
They ran on one machine, as real processes. The scripts were rough and are not kept, so this entry says what each did.
[A second check](#a-second-check) covers what came after f7df50ab, and [the last check](#the-last-check) covers fronted tables and the finished system.

## What is promised, and what checked it

| Promise | Check |
|---|---|
| 1. An acknowledged write survives | Recorded runs, with a last scan of storage. All nodes are killed at once, and PostgreSQL crashes |
| 2. No read is stale, hit or miss | Recorded runs. Apart from those, 3,645 reads of 60 cold keys of 50 B to 900 KB, over a slow link, while tablets move |
| 3. A former owner's write is never applied. A refused or conflicting write never is | Recorded runs: each write is held to the moves that fenced its token |
| 4. A range is out for 30 s at most, and a call ends by its timeout | Recorded runs. See "Open" |
| 5. A read sees one instant, and a batch applies whole | Recorded runs: all calls together must be strictly serializable |
| A write on a version commits once at most, and never over an unseen write (C13) | Recorded runs send half of the committed `RF.*` commands again, up to 8 s later. Seven kinds of write were also resent after a move, a split, a restart and a `recover` |
| By default the gateway takes no plain write, and nothing takes the version 0 | 15 commands, 15 spellings of a version, 20 wrong batches, and the command line |
| Only an operator founds a cluster (I8) | Empty folders under running gateways; `create` racing `import`; `recover` and `--abandon` on empty nodes |
| A closed cluster answers nothing, and opens once (I9) | Every way in; restarts and `recover` halfway; a paused loader; held links; an old copy of the controllers; four racing imports; a restore that 0.3.2 left unfinished |
| On PostgreSQL, only recorded writes are acknowledged (H8), and a standby counts as ahead (H9) | A rollback of the disk while the controllers are down; a delayed standby that has restarted. 0.3.2 loses writes in both scripts |
| Lost disks undo nothing (G16) | Step 3 of "Lost disks" as typed, and then two lost disks return |
| Moving in loses no revocation | The manual's commands as typed, beside an open update, an old snapshot and a cascading delete |
| Data of every release opens whole | Below |

The scripts for single mechanisms ran as each was written, some of them before it was merged. The twelve scripts that showed the wrong answers of 0.3.2 through the gateway and the loader no longer do.
Three of those were adapted to start on nodes with no cluster.

## Recorded runs

Each had TLS, about 450 moves a minute, splits and merges, and skewed keys. Its clients were the Java client with each kind of copies, a linked cache and the gateway.
The faults were kills, pauses, wiped disks, lost guards, and links that were cut, held or slowed. The checker rejected 31 planted violations, and accepted 3 true stories. The check of versions caught its one planted case.

| Commit | Store | Cores | Reads answered | Writes committed | Resent, none applied | Wrong answers | Time limits |
|---|---|---|---|---|---|---|---|
| 209046a5 | storage nodes | 3, shared | 102,379 | 9,412 | 437 | 0 | kept |
| 6bfe4f1c | PostgreSQL | 3, shared | 96,428 | 8,733 | 377 | 0 | kept |
| 69ea04e9 | storage nodes | 3, shared | 91,307 | 8,320 | 458 | 0 | **missed**: out for 55 s, and 186 late timeouts |
| 8ad95ad0, no plain writes | storage nodes | 5 | 238,303 | 35,303 | 1,167 | 0 | **missed**: 101 late timeouts |
| 8ad95ad0 | storage nodes | 5 | 47,256 | 4,621 | 217 | 0 | kept |
| 758d7f9b | PostgreSQL | 5 | 210,670 | 31,112 | 718 | 0 | kept |
| a3722436 | storage nodes | 4 | 109,452 | 8,747 | 469 | 0 | kept |
| a3722436 | PostgreSQL | 4 | 71,945 | 5,642 | 209 | 0 | kept |

The fifth run repeats the third's seed, load and faults on cores of its own, to learn whether want of CPU was the cause. After all nodes were killed, it was out for 22 s.
The load was sized beforehand on 0.3.2, which missed the limits on three shared cores until the load was ramped up and the nodes ran without the optimizing compiler.
So these runs do not cover the code that this compiler makes. Nor do they have thousands of ranges.

In the seventh run, 12 writes stalled for 90 s while their ranges moved three times, and none was applied.
In the eighth, the controllers were paused for 12 s. No write was acknowledged meanwhile. Of the 758 reads that began then and failed, 408 named a key whose write was in flight, and the rest were listings, as promises.md says.

## Old data

Each of 3da36f2, 7c8a25b4 and 780bd9c6 wrote about 1,540 keys on both stores, with 367 deletes, binary keys, and values of 0 B to 16 MiB. Some nodes were then killed.
The new build had to give every value, every absence and an equal export. Where the files were kept, it had to give every version too.

| Opened as | 3da36f2 | 7c8a25b4 | 780bd9c6 |
|---|---|---|---|
| Folders of storage nodes, and a database with its controllers | whole | whole | whole |
| Storage nodes after `recover` | whole | whole | whole |
| A backup, with two layers | it has none | whole | whole |
| An export, into either store | whole, with `--partial` | whole | whole |
| A dump, as a directory and as `INSERT`s | whole, in one transaction | whole, in one transaction | whole |

These ran on 8ad95ad0 or 758d7f9b, but for the two older directory dumps and the first `recover`, which ran just before the loader was merged. `bin/rangefence demo` passed in a fresh clone of 8ad95ad0.

## Found, and fixed

- **`recover` opened a cluster that had been founded closed,** if the loader had failed before its first mark. Every key then read as absent. Such a cluster now starts in a band of tokens of its own. Checked again on both stores.
- **Deleting the wall clock's term lost writes that 0.3.2 kept.** Every machine went back to one snapshot, so nothing asked for `relabel`. Two disks of the abandoned time then undid 24 of 24 revocations.
  The term is back beside the new id, and the group now stops. Running each script on 0.3.2 as well is what showed this to be a regression.
- By reading: a loader that died after its first "opened" mark left the opening in one storage group. And `controller-outage` on PostgreSQL would have passed with a server's cache off.

## Open

- After all nodes are killed at once, reads of the busiest application ended up to 3.7 s after their 5 s timeout. 0.3.2 does the same under that load (115 calls, up to 3.3 s). The other processes were on time.
  Eleven JVMs were starting on five cores, and that application had thousands of threads waiting. The cause was not found.
- The rollback of every machine still rests on the wall clock, unless the operator runs `relabel`. The manual says so. (Outdated: logs now know their ancestry.)

## Are the changed tests as strict?

Every fault test, scenario, model and audit check that lost lines since 780bd9c6 was compared with its successor, as were the old and new CI. Deleted test classes were compared by their cases' names. The new CI drops no check.
Three expectations are weaker, each because its promise has changed:

- `controller-outage` on PostgreSQL lets writes fail, and reads of keys with a write in flight. It now forbids any acknowledgement. A third outage, with no write in flight, keeps the old limits on reads.
  In the other two, each server must keep a quarter of its hits a second.
- The gateway's tests of guessed resends went with the guesses. Users with plain writes have no such protection now.
- The tests of closing a live cluster went, since none can be closed.

## A second check

It covers leased listings, copies in slabs, followers, the thin transport, the new flow control, ancestry, and the clients for Python and Node. It found no stale read, lost write or wrong byte.

### What is newly promised, and what checked it

| Promise | Check |
|---|---|
| A write under a prefix ends its leased listing (R7) | Recorded runs repeat a permission check until it can be leased, have a client change the group, and check again at once |
| `listAll`, listings with values, and steps side by side see one instant | Recorded runs. All that a spoiled run was shown counts as a read too. Apart from those, one key moved between the first and last pages of 3,001 keys, and each of 731 listings had it once |
| A follower never takes the older request's answer (R8) | Recorded runs write a large key beside eight reads of it, and begin a ninth when the write has ended |
| Copies and links give whole values | The stress test below |
| `RF.READ`, `RF.STEP` and `RF.BATCH` keep the five promises, and the two clients name each outcome rightly | Both clients are in every recorded run, while the gateway is paused and killed. Node has a pool and a single connection |
| A user with a prefix gets no other key | Seven kinds of read, one with another user's token, and four kinds of batch were refused. So was the second step of a user who was removed after the first |
| A gateway lasts under large reads | 32 threads read values of 20 KB, 1 MiB and 16 MiB. Of the last kind, 14 of 66 reads timed out in one of two runs, on shared cores |
| Ancestry causes no needless outage | Two or three storage nodes were killed ten times under writes, and five times one came back on an older disk. Writes resumed in 5 to 13 s, and none was lost. Two disks of an abandoned history stopped the group, and undid nothing |
| Data of every release opens whole | The folders and databases of all three releases opened on 00fc8fae, with every value and version. The two backups were restored on d87a47bd. Exports, dumps and `recover` were not tried again |

### Recorded runs

They were made as in the first check, on four or five cores of their own. No run had a wrong answer, or a range that was out for 30 s.

| Commit | Store | Reads answered | Writes committed | Among the faults |
|---|---|---|---|---|
| 3229e37e | storage nodes | 182,354 | 17,877 | All nodes killed |
| 3229e37e | PostgreSQL | 186,377 | 16,762 | A crash of the database |
| 2553e894 | storage nodes | 92,818 | 16,297 | Clients paused and cut off, beside a hot key |
| d87a47bd | storage nodes | 170,314 | 31,220 | Drains within one zone. The logs do not show whether a vote was swapped |
| d87a47bd | PostgreSQL | 144,108 | 30,553 | The gateway, an owner and the database killed together |
| 00fc8fae | storage nodes | 150,768 | 28,007 | An orderly stop, a wiped storage disk, all nodes killed |
| 00fc8fae | PostgreSQL | 144,610 | 13,087 | The controllers paused for 12 s |
| 00fc8fae | storage nodes | 146,856 | 13,019 | 12 writes stalled for 90 s over three moves. Storage refused each |

The checker gave the right verdict on 30 planted stories, 27 of them false, before its time ran out with four to go. Two bugs were also planted in the product, to learn whether the load reaches the new rules:
an owner that recalls no listing, and a follower that takes the older answer. A recorded run showed each as a stale read.

### The stress test

A client wakes a spare thread only once six jobs wait, which three servers seldom cause. So another program read from twelve servers, with the optimizing compiler on, and checked every byte, freshness and instant at once.
One client had 3 MiB for copies. Callbacks slept, clients were closed with reads open, and an allocation of nearly the whole heap failed every few seconds. Servers were killed and paused, the application was paused, and ranges moved.

Five runs checked 522,807 reads, of which 61,699 ended on spare threads. They used BoringSSL, the JDK's TLS set to change keys every 4 MiB, no TLS, and NIO. None had a wrong answer or left a thread behind, and the program caught the planted follower.

### A full heap

One script fills an application's heap while another process revokes its leased keys. It gave no verdict on f7df50ab or later, since its own main thread ran out of memory, after 5 to 80 rounds.
It was adapted to play eleven rounds in each of eight processes, and to count failed reads, which it had taken for fresh ones. On d87a47bd, all 352 reads were then answered, and none was stale.
A client that is closed after a full heap can take seconds to close, and leaves 40 to 140 KiB behind. On f7df50ab it left about 45. With no full heap, 176 closed clients left nothing.

### Found

- A TLS peer that closed during the handshake's last step caused a `NullPointerException` in the log. It is fixed in 00fc8fae.
- Late timeouts are still open, and need no crash of all nodes: the busiest application's reads also ended 2.1 s after their timeout in a storm of lesser faults.
- With an owner cut off, the slowest read of a Java client took 0.6 s, where promises.md says 250 ms. The cores were busy, and the older build was not timed.

### Changed tests

Each test, scenario, model and audit check that lost lines was compared with its successor. `ClientRacesTest` had come to compare one byte of a value, and compares all again. These are weaker than before:

- `FanOutTest.quietLinks` failed at 14.27 messages a query, against 14. That limit now only aborts the test, and the hard limits on its parts add up to 15. After this check, the change that broke it was taken out, and the limit put back.
- The write flood of the new `OverloadTrialTest` missed two of its five targets, and those two now only abort it. Their hard limits are 1.5 times the waits that were measured.
- `audit/run --contended` counts as exercised once any read has taken a second round. That does not show that a write was paused (S5).

## The last check

It found one torn read of a fronted table. Each verdict names its commit, and covers no later one.

### What the manual now promises, and what checked it

The five promises stand as above. The same recorder and checker test them.

| Promise | Check |
|---|---|
| A fronted key is as fresh as SQL, and one read of several is of one instant | An hour of random faults, below |
| No server says "not found" for a fronted row | A server that is cut off before the first `front add` |
| A cache server that remembers a lost write stops a cluster that went back | Every disk is put back while that server is paused |
| Nodes upgrade from 0.3.2 one at a time, with no failed read | A recorded run with old and new clients |
| Data of every release opens whole | As in the first check, and also data of f7df50ab and 5fe57bb8 |
| Earlier bugs stay fixed | The script that first showed each |
| Speed, scale, Kubernetes, real power loss, and the seven assumptions | **Not checked here** |

### An hour of fronted tables

One cluster of c0aa02b8 ran for 61 minutes with TLS, PostgreSQL 15 and PgBouncer, at a load average of up to 230. Seven SQL writers used savepoints, `COPY`, prepared transactions, `TRUNCATE` and DDL, and asked SQL for their rows after each commit.
The readers were the Java client with each kind of copies, a linked cache, the gateway, Python and SQL itself. Nodes were killed, paused and cut off, the controllers were recovered, and the database crashed, failed over and was restored.

The checker looks for one instant in each call that explains all its answers. It judged 4,096,581 reads against 134,886 commits, during 17,988 moves. It left out the 70,587 reads that overlapped a loss of the database or began within 2 s of it.
Another 37,444 reads failed, most of them while their table was not fronted. The slowest commit took 12.4 s.

**One read was torn.** A run of a `snapshot` saw one key from before an `ATTACH PARTITION`, and another from after it. The function that reads several keys runs a query for each, under one snapshot.
But `ATTACH` does not wait for readers, its rows are older than the snapshot, and a query finds its partitions in the newest catalog. The hour had seven such commands. Earlier runs of 95 minutes in all had missed it.
A script that commits the `ATTACH` between two keys shows the tear on 45d3d746 at once. It does not if the transaction first locks the table.

**Eight reports of stale reads were the checker's mistake.** Three of them were reads by plain SQL. A writer behind the pooler noticed a fail-over only after its next commit, so its record lacked the state between the two.
Our first guess, that only their order was wrong, changed nothing. With that state put into a copy of the record, as the writer's rows before its three lost commits, only the torn read remains.

### Recorded runs of 45d3d746

Each had TLS and five cores of its own. The first three had the Java client with each kind of copies, a linked cache, the gateway, Python and Node. None had a stale or torn read, a lost write, or a range that was out for 30 s.

| Run | Reads answered | Reads failed | Writes committed | Among the faults |
|---|---|---|---|---|
| Storage nodes | 180,206 | 10,633 | 34,313 | A wiped disk, all nodes killed, all controllers killed |
| PostgreSQL | 169,132 | 4,174 | 29,106 | A crash of the database, paused controllers, lost guards |
| An upgrade from 0.3.2, on storage nodes | 200,306 | 3,852 | 20,196 | Nodes restarted one at a time, then a pause and a wiped disk |
| Fronted tables, for 3.6 minutes | 261,509 | 3,710 | 8,677 | Drawn as in the hour |

The tighter promises were not confirmed. With an owner paused, the slowest read took 2.8 s. When all controllers were killed and restarted, 538 reads failed.
The upgrade's cores were overloaded before any node stopped, when 1,523 reads failed, so it cannot show that an upgrade fails none.

A server that was cut off before the first `front add` refused six reads of fronted rows. On c0aa02b8 it said "not found" to all six.
A paused cache server stopped a cluster whose disks had all gone back, and no revoked value was read. `rangefence demo` passed in a fresh clone and from the archive.

### The scripts of earlier bugs

Nobody had run most of them since `create` and `--plain-writes` became necessary. They now create their first cluster, import with `--overwrite`, restore into empty nodes, relabel lost disks, and stop a table's writes with the manual's trigger.
No limit was changed. The script for moving in still fails with the old `revoke`.

All 13 scripts for the wrong answers of 0.3.2 held on c0aa02b8 and on 45d3d746. On the former, the script that fills a client's heap had 280 reads answered after a full heap, and none was stale.
Two scripts still fail with plain writes on, as the manual says: a stock client that reconnects loses its `WATCH`, and Spring hides a failed `EXEC`.
Running ten at once beside builds was a mistake: at a load average of 100 to 230, many clusters did not start in time.
Five scripts failed then, on c0aa02b8: a step of the clock, a restart while a group is founded, the cut of a long log, a forgotten store, and contended transactions. Each was run once more, on 45d3d746, and the first four held. We did not prove that the load was the cause.

Two fail on 45d3d746, on crowded cores. A gateway refused 4 of 2,237 transactions on one key, where 2 are allowed. With a storage leader's port closed, writes were out for 32.7 s.
The scripts for overloads were not run, and some others gave no verdict, among them those for `pg_upgrade` and for most fallbacks without controllers.

### Old data

On c0aa02b8, the data of all three releases opened whole in all 26 ways of the first check's table, on both stores.
On 45d3d746, so did the folders and databases of those three, of f7df50ab and of 5fe57bb8, and the backups and dumps of the last two.

### Changed tests

Each listed change up to 45d3d746 was compared with what it replaced, as were 8a38a81a and 77c20bdc. Two ask less than before:

- `BatchesTest` no longer expects 20 writes side by side from a server that has just started, since the window of writes now starts small.
- `FanOutTest`'s limit of 25 ms for a crowd on a rewritten key went with the leases that met it, and has no successor.
