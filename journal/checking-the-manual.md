# Where the manual was weaker than the promises

A model that read release 0.2.0's manual listed 25 places where it contradicted itself or the requirements, and 35 caveats that could hide a wrong result, a loss or a leak.
We read today's pages against each. The verdicts are model-labelled, and come from reading, not from runs, unless a test is named.

*Gone*: the bug or the contradiction no longer exists. *Mended*: we changed a page. *Stands*: it is true, and the reason is given. *Open*: it is a bug, in the README's known issues when this was written.

## Contradictions

| | Claim | Verdict |
|---|---|---|
| 1 | The 30 s have conditions that the README lacked | Gone: it names them. No takeover can do without a majority. For spare CPU see 2 |
| 2 | `chaos` misses the 30 s on three cores | Open: [a starved cluster](bugs/a-starved-cluster-stays-out.md) |
| 3 | An owner that dies while all controllers are down has no bound | Stands. That is two faults, and only the controllers can give its ranges away. Reads go on |
| 4 | "No write is applied twice", but Redis clients resend | Mended, and partly fixed. [No server can be right in every case](bugs/redis-client-resends-a-write.md) |
| 5 | A former owner's write can land until there is a new owner | Stands. Storage decides who owns, and until the next guard that is still the sender. It never lands on a later write |
| 6 | "Survives any crash" had three exceptions | Gone for silent controllers and a dead cache server. Stands where every witness is rolled back or dead too, which the README names |
| 7 | The README named one assumption of six | Gone |
| 8 | Clocks need not agree, but following a new cluster needed it | Gone: the page gives a wait of 10 s for that case |
| 9 | An absence's version held again after a delete | Gone in Java. In the gateway `RF.GET key EXACT` gives one that does not, and the recipe uses it. A plain `0` is open |
| 10 | Never delete files, but delete `ledger` | Gone: the first is about making room |
| 11 | With the controllers down none fails, but 4 did, and hits stopped | The 4 are a record of one run, with no known cause, and the promise stands. Only a leaderless group's hits stop. Mended: the runbook now names PostgreSQL's standby, as promises.md does |
| 12 | Writes resume in 3, 7, 8, 9 or 15 s | Gone: each figure has its fault. 3 s is one dead owner, 8 s a second or a silent one, 9 s a zone, 15 s a hundred servers |
| 13 | A move holds writes for milliseconds, or 500 | Gone: both are given |
| 14 | The gateway answers in 2 s, but pipelines take longer | Mended. Refusing a healthy pipeline's tail [would be worse](gateway.md) |
| 15 | `WATCH` and `DEL` are "as in Redis" | Gone: `WATCH` sees a key that comes and goes, and a `DEL` of nothing breaks none. The row names the tag |
| 16 | All links use TLS, but not HTTP on loopback or PostgreSQL | Gone for PostgreSQL. Mended for HTTP |
| 17 | `write` reveals more than versions | Gone: the page lists it |
| 18 | A backup's writes wait once, and its alert never fires on PostgreSQL | Mended. The alert stands: there the database's own tools make the backups |
| 19 | Exit codes of half-done jobs, and of a node that cannot start | Gone: they exit with 4. Mended for a mistake in the settings |
| 20 | A write is paused for 1.6 s, but refused after 1 s | Gone: the client repeats a refused write, and one with no time for that goes ahead |
| 21 | A client with a fixed id follows a new cluster | Gone: `onlyClusterId` does not, and the page tells them apart |
| 22 | It does not front existing tables | Stands. A write that passes the cache by cannot be fenced |
| 23 | The full size has not been run | Stands, and is said |
| 24 | `chaos` cannot show that a write was late | Stands. The scenarios look for late writes in storage, and the page says so |
| 25 | "None means that a read was stale" | Gone |

## Caveats

| | Caveat | Verdict |
|---|---|---|
| 1 | A resent `SET` undoes a revocation | Fixed at the same gateway (`LostRepliesTest`), and otherwise open. That fix and its test [went in 0.4.0](writes-carry-their-conditions.md) |
| 2 | A late first grant undoes a delete | As 9 above. "Revoke by overwriting" is removed |
| 3 | A write of unknown outcome lands after a later one | Gone |
| 4 | A resent `RF.CAS` conflicts with itself | Stands, as the same bytes could be a rival's. Mended: the error speaks of this attempt |
| 5 | Overlapping writes are not ordered | Stands. That is linearizability |
| 6 | Two reads are not one instant | Stands. `getAll`, `snapshot` and `MGET` are |
| 7 | Pages, scans and exports are no snapshot | Stands. Each key is fresh, and `snapshot` and `backup` give one instant |
| 8 | `WATCH` misses a key that comes and goes | Gone |
| 9 | A lent buffer is writable and reused | Gone: it is read-only, and for that call alone |
| 10 | Provisional answers, and functions that run again | Stands. The first is chosen by its type, and no run sees two instants |
| 11 | Versions do not fit a double | Stands. The gateway and the commands give them as strings |
| 12 | A prefix with no separator matches neighbours | Stands. Mended: the page on rights now says so too |
| 13 | Freshness rests on clients' clocks | Stands. Every lease needs a clock that runs, and the README names it |
| 14 | A half-restored cluster answers | Open. It needs a record in both stores |
| 15 | Repeating an import undoes a revocation | Gone by default: it refuses keys that have values. A deleted key still comes back if asked for by a flag |
| 16 | Readers of old tables, and null rows in SQL | Stands: neither goes through the cache. Mended: the query leaves out the gateways' marks |
| 17 | Clients follow a cluster that was created anew | Stands. Its storage is then empty, so the answers are true, and bulk jobs do not follow |
| 18 | `ofDistinctKeys` repeats unknown writes | Stands. It is chosen by name, and the default stops |
| 19 | PostgreSQL's last 0.3 s can go unnoticed | Gone while the controllers answer: writes wait for them. A fail-over that may lack commits is refused |
| 20 | Stop what you replace | Gone for a primary that streamed. It stands where the successor has no record of it |
| 21 | Two rolled-back disks, or a twin | Stands as an assumption: [a twin and a rolled-back disk](bugs/a-twin-and-a-rolled-back-disk.md) |
| 22 | Take one node at a time; fewer copies; no zones | Stands. A second stop costs time and no data, `drain` and `controllers remove` refuse it, and nobody can guess zones |
| 23 | Recoveries give up writes and drains | Gone: they say what, and ask. A forgotten drain loses no data |
| 24 | Backups build on each other | Gone: each checks what it builds on, and a restore checks every file |
| 25 | An upgrade cannot be undone | Stands, in the changelog |
| 26 | A superuser can write past the trigger | Stands. No database can stop its owner |
| 27 | `/health` answers 200 with problems | Stands. It says whether the node can serve |
| 28 | `bench --connect` leaves keys and moves ranges | Stands. It writes only under `bench:`, and moves break no promise |
| 29 | Without TLS every local program has every right | Stands. Nodes then listen on loopback only |
| 30 | `users` must be copied, and an old secret lasts until `--finish` | Stands. The keyring is kept off the nodes. A linked server's `tls` follows the files |
| 31 | A gateway or a linked application can use every key | Stands. It holds or serves them all |
| 32 | No revocation list, and no check of host names | Stands. The role is checked, and a new keyring revokes |
| 33 | Data and backups are not encrypted | Stands. Mended: an export's file is private, and the page says so |
| 34 | Keys, versions and names are shown | Stands. Keys need `read`, and the page lists the rest |
| 35 | Arguments can be seen by other users | Stands. The page says to use a pipe |
