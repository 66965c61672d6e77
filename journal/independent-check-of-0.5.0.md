# An independent check of 0.5.0

The check was written from the design and the manual, apart from the code, and all judgements are model-labelled. It ran on one machine, as real processes.
Its scripts are rough and are not kept, so this entry says what they did. [The check of 0.4.0](independent-check-of-0.4.0.md) has the method's origin.

**No run of the product gave a wrong answer or lost a write.** Time limits were missed while the cores were full. [What was not checked](#what-was-not-checked) is at the end.

## The method

Applications record each call, with its start, its end and what it saw. A write is recorded before it is sent, and its value names it. Keys are skewed, and ranges and tablets move, split and merge throughout.
The applications are Java clients with each kind of copies, a linked cache, a plain Redis client, and the Python, asyncio and Node clients. Busy readers record only the first and the last of a run of equal answers.

A driver plays faults: kills, pauses, wiped and full disks, lost guards, and links that are cut, held or slowed. After each episode it waits for full health, and writes and reads every range. At the end it reads all of storage.
The checker looks for one order of all calls together that agrees with their times and answers. It shares only the keys' hash with the product.

## What is promised, and what checked it

| Promise | Where | Check | Verdict |
|---|---|---|---|
| An acknowledged write survives any crash | Design, promise 1 | All nodes are killed at once, replicas are wiped, disks fill, and PostgreSQL crashes. The last scan is part of the record | Holds |
| No read is stale, hit or miss, "not found" included | Design, promise 2 | Every recorded answer. Other clients read a key as soon as its write is acknowledged | Holds |
| A former owner's write is never applied | Design, promise 3 | Twelve writes stall for 90 s while their ranges move three times: in the network, in a paused owner, and as a copy that was also resent. Each write is held to the moves that fenced its token | Holds |
| A refused or conflicting write is never applied, and an unknown one at most once and not over a later one | Promise 3 | Every recorded write, also of killed clients and gateways | Holds |
| A range is out for 30 s at most | Design, promise 4 | Every call that failed or took over 1 s | Holds with spare CPU. See [time limits](#time-limits) |
| The tighter limits for a move, a lost owner and lost controllers | Promise 4 | Episodes with that one fault | The same |
| A read or a snapshot sees one instant, and a batch applies whole | Promise 5 | All calls together must be strictly serializable, with listings and `RF.BATCH` | Holds |
| All this at 500 moves a minute while tablets split | Design | 4,096 ranges, about 520 moves a minute, and a tablet's split or move every 2 s | Holds |
| All this when guards are lost under a hot key | Design | In the same runs one key takes 400 writes a second, and a storage node restarts as guards are dropped | Holds |
| Reads through repeaters are as fresh | Client | 120 to 140 clients read a dozen keys. Repeaters and owners are killed, frozen and cut off, each just before a write. One server has another host address, which keeps repeaters on | Holds |
| The same while repeaters go on and off | Tuning, R11 | The servers share a host, and are squeezed onto two busy cores for 8 s at a time. In most squeezes, repeated reads fell from thousands a second to almost none, and then came back | Holds |
| A key that comes and goes tears no snapshot | Promise 5 | One batch puts or deletes a key, and rewrites a second. The crowd reads both, at once and in steps | Holds |
| Copies in Python, asyncio and Node are as fresh | Gateway, libraries | They read the crowd's keys, mostly from copies. The gateway is frozen, killed, stopped and cut off, the readers are frozen, and tasks are cancelled | Holds |
| The Java client's room for copies grows, and yields to a full heap | Client | Two clients read 140 MiB of values that keep changing. They grew to 280 MiB together, and fell to 40 MiB when the heap was filled | Holds |
| A closed cluster shows no key as missing, and a load is whole | Backups | Imports and restores of 257,000 keys, also in shares. Loaders and nodes are killed, and replicas are wiped during and after the load. A loader that was frozen wakes after keys have been deleted. Every key is compared | Holds |
| An export and a backup are of one instant | Promise 5, backups | Each export under writes, and each restored backup, enters the record as one read of all keys | Holds |
| With full disks, puts are refused and reads go on | Operations | One, two or all storage nodes' disks fill, as do the controllers' and PostgreSQL's, with floods of writes, kills and lost guards | Holds |
| Flushes keep up on full cores | Storage | 512 writers of 20 KB values beside busy loops, for 10 s, on disks in memory | No other client's call failed |
| A fronted read shows SQL at one instant | Fronting | SQL transactions enter the record like other writes. The synchronous standby is promoted, with the former primary dead or still running, and the primary crashes | Holds |
| The same across `front alter` and renamed labels | Fronting | One transaction renames an enum's labels and updates the rows. Each change of columns enters the record as a write that readers must see | Holds |
| Both stores, and TLS | Promises, security | The tables below say which runs had them | Holds |
| Logins, rights and prefixes bind, also copies | Security, gateway | From the manual: prefixes, `user remove` under a reader of copies, and a change of user by `AUTH`, by a provider and in the pool | Holds |
| Limits, exit codes and the libraries' examples | Command line, READMEs | From the manual, as typed. With the row above there were 39 checks, among them a backup to a full disk, a flipped bit, and a board folder on ext2 | Holds |

Three rare set-ups ran once each, at d32eb578. Eight processes of this release backed up a cluster of 0.4.1 with no second instant. The `restore --abandon` of 0.4.1 was refused.
Fronting through a pooler, with `repeatable read` as the default, refused every read.

## Can it fail?

The checker judged 45 made-up stories rightly: 41 false ones, and 4 true. It also rejected each of 11 real records in which one answer was changed:
of the crowd, a snapshot, Python, asyncio, Node, a large copy, a fronted row, its label, its columns, an export and a restored backup.

That says nothing of whether the load would provoke a bug. So five were put into copies of the product, and each ran for one or two minutes:

| Planted in ad8adc9a | Result |
|---|---|
| Storage admits an older token | Caught: a stalled write brought back a deleted key |
| A repeater acknowledges a recall before its clients have | Caught: stale reads |
| Python and Node ignore the end of a lease | Caught in each of the three clients, once the gateway froze |
| The SQL from before f501032a, which spelled labels by another catalog | Caught: 87 rows with a wrong label, in 1,099 renames. With the fix, none in 399 |
| A repeater's leased absence keeps its owner's age, as before a1365799 | **Missed** under ordinary faults. With a pause of 40 ms put between the owner's lookup and its grant, 4 of 86,805 snapshots were torn. With that pause and the fix, none of 89,915 |

So a race of microseconds can pass this check. The old SQL also had a race in `front alter`, which 100 changes of columns did not show.

## Runs before the last changes

Two ran at a time on 10 cores. "Answers" counts each key of each recorded read.

| Plan | Commit | TLS | Minutes | Episodes | Answers | Writes committed | Wrong | Time limits |
|---|---|---|---|---|---|---|---|---|
| The design's three failures | ad8adc9a | | 8.3 | 10 | 3,618,303 | 313,973 | 0 | **missed** |
| The design's three failures | d32eb578 | | 9.2 | 15 | 1,859,391 | 359,392 | 0 | kept |
| Crowd | ad8adc9a | yes | 7.9 | 40 | 3,586,297 | 52,452 | 0 | kept |
| Crowd | 48c5c9bd | yes | 9.5 | 47 | 2,924,158 | 64,416 | 0 | kept |
| Crowd on one host | ad8adc9a | | 5.5 | 18 | 1,897,012 | 34,489 | 0 | kept |
| Crowd on one host, squeezed | d32eb578 | | 5.2 | 20 | 1,666,781 | 31,875 | 0 | kept |
| Room for copies | ad8adc9a | yes | 5.9 | 11 | 409,446 | 43,708 | 0 | **missed** |
| PostgreSQL as the store | ad8adc9a | yes | 6.1 | 18 | 1,449,277 | 42,506 | 0 | **missed** |
| Full disks, backups and exports | ad8adc9a | yes | 6.1 | 21 | 1,033,793 | 137,844 | 0 | **missed** |
| Fronted tables | ad8adc9a | | 2.3 | 6 | 462,259 | 18,284 | 0 | kept |
| Fronted tables | ad8adc9a | yes | 5.9 | 15 | 914,916 | 41,548 | 0 | kept |
| Renames and changes of columns | d32eb578 | | 1.3 | 2 | 376,890 | 8,938 | 0 | kept |

At ad8adc9a, three imports and two restores were whole too. One of those was onto PostgreSQL, and two had TLS.

The rig had two flaws at first. Its Node reader of copies had not connected in the first crowd, the first run on one host and the first fronted run, so those say nothing of Node's copies.
And busy loops alone did not turn repeaters off: a server's loop waited 60 µs for a core over that run, against a threshold of 250 µs. The squeeze made it 1 to 3 ms.

## Time limits

Promise 4 needs spare CPU time. The checker calls an outage of over 30 s, and a call that ends 3 s past its timeout, a miss at any load. It counts the tighter limits only while the cores are under 70% busy, which they were for less than half of the time.

- In the first run, calls took up to 2.7 s on two occasions, long after the fault. Both times the test was starting another cluster on the same cores, which were 100% busy.
- In three runs, all nodes were killed and restarted together on four or five cores. Reads then ended up to 7.7 s past their timeout, and in one run calls were slow until 36 s after the kill. The [known issues](../docs/known-issues.md#every-cluster) have these figures.
  In those runs all applications together had the scheduler's share of one node. Later runs gave each its own.
- Once, a cut-off owner's writes resumed after 6.6 s. Other servers had been late 10 s before, so the limit was 8 s and not 3 s.

The manual also said that an import checks its input before it writes any. A pipe with `--overwrite` does not, which it now says.

## What was not checked

- More than one machine, a real network, real power loss, and skewed or jumping clocks. Full disks were tmpfs, and a stalled disk was not tried.
- Scale and speed. The largest data had 220 MB, and the largest crowd 140 clients.
- Upgrades, Kubernetes, compression, `recover`, rolled-back disks, and a fail-over of PostgreSQL as the store.
- PostgreSQL other than 15, asynchronous standbys, partitioned tables, and NFS itself.
- Whether a given read of the gateway went through a repeater. Its keys were crowded at the time.
- The waits of 500 ms and 1 s that a frozen client or repeater may cause were seen, but not judged.
- An answer "absent" that several deletes could explain may belong to any of them. A conflict on a prefix is taken on trust.
- The README's known wrong answers and security holes were not tried again.
