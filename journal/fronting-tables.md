# Fronting a team's existing tables

## The problem

Tried as a catalog's platform team would try it, Rangefence was not adopted, above all because the team had to give up its tables, joins and transactions.
None of the caches that we compared is both fresh and in front of existing tables. The rules that came of this are F1 to F11 in `docs/internals/protocol.md`.

## The mark

| Option | |
|---|---|
| A trigger has a durable mark written to the cluster | A prototype took 6.7 to 7.1 ms a commit, and 1,153 to 1,498 commits a second. It went stale when a mark was lost or a backup restored. |
| The trigger checks the range's guard | One stalled transaction blocks every move. |
| **An advisory lock is the mark, and values are only in memory** | The prototype took 1.2 to 1.3 ms, and 3,883 to 4,845 commits a second, with a read standing in for the drop. A lock cannot be lost or restored. |

## How the relay learns a key

Only a transaction's locks can be seen before it commits.

- The prototype sent a SHA-256 hash, which was to be the key's position too. But positions are XXH3, on disk and in every client. A second function would cost every key a test, break stored keys under `sql/`, and shut out older clients.
- XXH3 in PL/pgSQL needs 128-bit products in `numeric`, and the cache would need a way to drop by hash. We did not build it.
- **The writer spells the key out,** six bytes to a lock. The cache then drops an ordinary `Key`, and routing, tags and recalls are unchanged. The price is a limit of 512 bytes, and more rounds for bulk jobs with long keys. Anybody can read `pg_locks`, so the bytes are masked.

## The owner's side

A fronted database has no guards and no versions, so none of `Store`'s calls fits it. It has an interface of its own, `FrontedStore`, with four calls. Misses and drops are in `FrontedKeys`. Entries, hits, read leases and hand-overs are the usual ones.

- **The generation is folded into the entry's tenure id,** by XOR. The comparison of C1 then fails when either has ended, so nothing is swept. A hand-over adopts an entry only if both servers are in one generation, with no new field. We first thought of putting the generation in the version, which left 31 random bits: about one wrong "unchanged" a week at 3,500 writes a second.
- **A link's read leases share one deadline.** So the database's lease must cap it, yet an outage of the database must not end the leases of other keys. The server recalls everything and then lifts the cap. It also uses a new lease only if that outlasts the deadlines that it gave before the cap. The model has a planted bug for each.
- **A key with no rows is `[]`.** Absences have bounds, stamps and key sets, none of which means anything here.
- **The version says that a key is fronted,** and whether the answer was kept. The client needs no setting, and `sql/` stays an ordinary prefix elsewhere. A version made from the value's hash would let a fleeting answer be confirmed, but values come back, and the model shows the torn read.

## What the prototype got wrong

We found these by reading it. Each has a test on real PostgreSQL.

- Its trigger called `nextval`, which changes what the application's `lastval()` returns. Tickets are now random, and sequences are only set.
- "Closed" survived a dump and a cold copy, so a commit on the copy did not wait for the leases of the original. The closed state now names the server's start and the sequence's file.
- It compared the tables' shape before and after each DDL command. A transaction at repeatable read sees neither if its snapshot is old. The shape is now compared with the one that the generation was opened on, which is in a sequence.
- A function takes its snapshot before it locks the table, so it finds a table empty that was truncated and filled meanwhile. Reads now lock first.
- After `ALTER TYPE` or a rename of the key's column, the trigger would have failed the application's writes.

`DETACH PARTITION CONCURRENTLY` hides rows in a commit before its end. Refusing partitioned tables or the statement were the other options. The event trigger at the start cannot see the parse tree, but the statement cannot run in a function and keywords cannot be escaped.
So a search of the query's text has no false negative, and a false positive costs one closing.

That was not all. After seven minutes, the first long `verify front` read a row of a partition that SQL no longer showed. Our reader's query had a generic plan.
PostgreSQL plans under the statement's snapshot, so a plan that was made just after the detach's first commit, under a snapshot from before it, included the partition, and was kept until the second commit.
A partitioned table's query is now planned each time. `DdlTest` holds that moment, and fails without the fix.

Another bug was ours: a relay whose session outlived `remove` and `add` unmasked keys with the old secret, dropped nonsense, and acknowledged. We found it by reading, after `verify front` had passed.

Another model, testing it, found one more kind, by reasoning; its 27 minutes of random faults had found none. DDL that left the shape as it was took no lock, and a table with a problem has no shape.
So one transaction could disable a trigger of a table whose schema had been renamed away, a second could rename the schema back, and the table returned to memory before the first committed. Reads were then stale until the next lease, 0.4 s later.
Giving such tables a shape would have left the same race with `front add`. Now no generation opens while any DDL transaction is open. The price is that a forgotten one keeps an emptied cache empty.

An hour of random faults then gave one torn read in 4.1 million. F6's statement runs a query for each key. `ATTACH PARTITION` does not exclude readers, and a query is planned by the latest catalog.
So a later key showed the new partition's old rows, and an earlier key did not. The event trigger could lock the parent, but that lock could deadlock with the application's writers.
Each row's partition must now belong to the table under the statement's own snapshot. `DdlTest` holds that moment.

## Whose setting it is

At first, `--front` alone gave the prefix its meaning. A server without it answered "not found", which is a wrong answer, and keys that were stored under `sql/` were hidden.

| Option | |
|---|---|
| Reserve the prefix in every cluster | It breaks users' stored keys. |
| A marker key in storage | It survives `recover`. But every cached absence, key set and write would have to follow it. Added later: see the next section. |
| The first server with `--front` reserves it | One mistaken flag would hide stored keys for good, and `front add` could succeed while no server knew. |
| The controllers hand out the address | It holds a password, and linked servers have no driver. |
| **`front add` reserves it in the controllers' log, after looking for stored keys** | Chosen (F10). The look reads every key, since keys are stored by their hashes. |

A reservation never ends. So one server's word can restore it after `recover`, and after `front remove` a reader gets an error, where "not found" might be taken for "no restrictions".

## A server that never hears of the reservation

The reservation left a wrong answer. A server without `--front` that was cut off before it lost its lease, but still said "not found" as a backup (C2).
So did any server without `--front` in a restored cluster, or after `recover` if no server that knew was still running.

| Option | |
|---|---|
| `front add` waits for every server that ever had a lease | The controllers cannot tell a dead one from one that is cut off, so it would wait for ever. |
| Such a server answers under `sql/` only within the controllers' term | Users' keys there would fail in every outage of the controllers. It does nothing for `recover` or a restore. |
| Clients learn of the reservation | A client can be cut off with the server. |
| A hidden key, which the controllers read in `recover` | Backups leave hidden keys out, and the cut-off server would still need a rule. |
| **An ordinary stored key, which such a server reads itself** | Chosen (F11). One rule covers all three cases, with no new message or format. |

We had rejected a mark because every cached absence would have to follow it. They need not, if there are none: no absence under `sql/` is a hit.
Then each "not found" there follows a read of the mark that began after the request, and so the request began before `front add` returned. No clock is involved.
We first meant to keep cached absences and outwait the cut-off owner. But storage extends its lease until a fence is in (L10), and that would have left the other two cases open.

Only a cluster that uses `sql/` for keys of its own pays: their absences are not cached, and a miss or write takes one more read. Values that exist are hits as before.
For any other key, a hit now compares up to four bytes where it read a volatile flag, and a write lists its keys once more. We did not time either.
`UnheardReservationTest` plays the cut-off and `recover`, and gets "not found" in both once the mark is ignored.

## A superuser who turns event triggers off

With `event_triggers=off`, a superuser's DDL gave stale reads for 0.4 s, until the next lease saw the table's new shape. This stays an assumption.

A hit sends nothing to the database. So a commit that changes a value must be made to wait, and PostgreSQL has two ways: our code runs in its session, or it needs a lock that we hold.
We tried PostgreSQL 18.6 with all four kinds of DDL event trigger and the row trigger set to `ENABLE ALWAYS`, the parameter set on for the database, and the right to set it revoked.

| A superuser, after `set event_triggers=off` | Our code that ran | Its strongest lock on the table |
|---|---|---|
| A plain `UPDATE`, as the control | The row trigger | Row exclusive |
| `ALTER ... TYPE ... USING n + 1` | None | Access exclusive |
| `DISABLE TRIGGER`, then `UPDATE` | None | Share row exclusive |
| Renames the schema, and makes another with the same names | None | None |
| Disables the trigger by updating `pg_trigger`, then `UPDATE` | None | Row exclusive, as any writer |

So the first way is shut, and no lock on the table stops the last two. Locks on catalog rows might. But a lock belongs either to a session or to a prepared transaction.
A session's lock goes at once when the session is ended, while leases that were granted under it run on, so the window is back.
A prepared transaction's lock stays until somebody ends it, so it would block every migration and hold back vacuum for as long as Rangefence is down.
A session's lock on the table would make the second and third rows rarer, not impossible. It would also make all DDL wait 2.3 s, or fail under a shorter `lock_timeout`. We did not build it.

## Controls that relied on luck

Each control of `verify front` takes a rule out, and must then see a wrong read. They waited for a random reader to come by at the right instant.
In one run on two full cores, they saw 200 or more stale reads without the probe, 21 without the wait, and just 3 torn reads without the one statement. At a mean of 3, one run in twenty sees none.

The episodes now make those moments, in the ordinary run too. `stall` reads its keys before and after its commit. `no-relay` keeps the relay's seat empty, so a writer that does not wait leaves stale entries for good.
`pause` reads 40 pairs at once, with each pair's keys 40 apart, until it has seen 30 states of the table.

## Whose code the event triggers run

They called functions of the tables' owner, who could replace those and so run code in a superuser's session.
A wrapper that changes to a harmless role is not enough: code inside it can leave a deferred trigger or a search path behind, which the session then uses as itself.
So all that they call is now in a second schema, which the superuser owns, and in which the owner may change only data. One function there lets the owner drop that schema once nothing is fronted, so `remove` needs no superuser.
The superuser now runs some 300 lines, where there were five. `SchemasTest` has PostgreSQL list the functions that a superuser's DDL has called.

## Reads in steps at the gateway

`RF.STEP` compared versions to tell whether earlier answers still held. A row that cannot be kept has a new version at each read, so such a read never ended. It now compares a fronted key's value alone.

## Two planted bugs that random faults missed

With a writer in rounds (F8) added to the simulation, a search of some minutes found no seed for two planted bugs: a hand-over that ignores a drop, and a writer that skips its drops without the intent on all keys. Spin finds both.
So do short stories with no faults, in which no later write drops the stale key.

## Left open

- All tables share one generation, so DDL on one empties the others.
- They share a server's four readers too, so a table that DDL has locked slows the others' misses.
- Linked servers refuse fronted keys. They have no PostgreSQL driver, and each would need six direct connections.
