# Proofs that a fronted database cannot forge

## The problem

The first design treated its objects in the user's database as private memory. PostgreSQL lets others dump, restore, replicate, reassign and lock them, and each of those broke it.
Every released schema must be migrated for ever, so we changed the format once, for all of these. The rules are F12 and F13 in `docs/internals/protocol.md`.

## An open state that a restore cannot bring back

| Option | |
|---|---|
| A server never takes up a generation in which its lease has lapsed | A brief cut would then empty its cache and spoil its hand-overs, or cost all writers a closing. |
| A lease needs a recent lease before it | A clock would decide whether an answer is right. |
| The catalog records each opening | It stops older generations, but not the last one, which a writer ends with no DDL. |
| **A seal: `nextval` raises a sequence's `log_cnt`, and `setval` zeroes it** | Chosen. |

That column is undocumented. In `sequence.c` of PostgreSQL 15, 16, 17, 18 and the development branch, only `nextval` assigns it anything but 0, and `setval` assigns 0. Setup tests both, and refuses a server that differs.

## A closed state that a restore cannot bring back

Writers close generations, and cannot seal, since `nextval` changes the application's `lastval()`. So the closed state is a hash of something that changes at each opening, that no snapshot hides, and that a restore of data leaves alone.

| Option | |
|---|---|
| A row, or its `xmin` | An old snapshot hides it. |
| A relation's file, renewed by `TRUNCATE` or `RESTART` | A dump's locks would keep generations from opening. |
| The id of a function that is dropped and made again | A dump that runs meanwhile could miss the function. |
| **The text of a function that is replaced** | Chosen. Each opening is thus a DDL command, which the user's own event triggers see. |

## Who owns what

The superuser's schema had the state, and granted the fronting role its use. Grants are lost in a restore, and stay behind in `REASSIGN OWNED`. A prototype gave the role the objects, but still needed a grant on the schema.
Now the role's schema has all the state, and each schema has its own copy of the functions that both need, from the same files. The event triggers only lock and set the role's objects, and read a function's text, so they run none of its code.

## The secret of the intents

An intent must be the same lock for a writer and a probe, but unknown to other users. A secret for each generation fails, since a prepared transaction outlives it. A short public hash leaks small sets of keys.
So there is one sealed secret. While it is not sealed, writers take the intent on all keys, and the relay draws another once the older intents are gone.

## The migration

`front setup` reads the definitions of either format, drops both schemas, and makes everything again in one transaction, as the fronting role where that owns it. It waits out the old leases under its locks.
Its first version could deadlock with a writer of two fronted tables, and would hand the schema to any role that was named. It now lets its locks go every 200 ms, and refuses a new role that does not own the tables.
Two steps, one for each owner, would have added a half-migrated state. The one step also mends whatever administration has left, and serves later formats.

Until it has run, newer servers read through the old functions and keep nothing. They close the old generation once no old server relays, or each writer with a short timeout would fail for good.
The format is now told by an object's name, since a dump can leave comments out. Release 0.4.0 finds its comment missing, and refuses the new schemas.

We upgraded two real cache servers from 0.4.0 under one writer, once with setup after both and once between them. None of about 3,800 answers was stale, and no commit failed. The slowest took 3.8 s. In the second run 146 reads failed, all but two before the last old server had gone.

## The model

`front-restores` has nine planted bugs. Two were not caught at first, and both times the model was kinder than the SQL: its closer slept once more after the last nap, and its relay gave no receipt while it had no secret.

## A first look at the cost

We ran `bench front` once for each format, one after the other, on four cores of a machine with a load average of about 70. So these figures are rough.

| Three runs each | Format 1 | Format 2 |
|---|---|---|
| A commit of one row, ms | 1.51, 1.53, 1.42 | 2.08, 2.85, 1.57 |
| Commits a second, 16 writers | 2,787, 3,312, 2,987 | 1,778, 1,320, 2,305 |
| 100,000 rows, s | 6.43, 5.92, 5.31 | 5.47, 5.59, 3.84 |
| 8 hits, µs | 167, 160, 172 | 147, 147, 155 |

Small commits look slower, and we did not profile them. A commit now locks a view, selects the secret twice, and has one more subtransaction.

## The cost on a quiet machine

`bench front --runs 1` ran on 0.4.0 and on c2871213 in turn, three times each, on 32 cores. The newer build also has the checks of fronted reads.

| Fronted | 0.4.0 | Format 2 |
|---|---|---|
| A commit of one row, ms | 2.50; 1.31; 1.57 | 2.34; 2.38; 1.46 |
| Commits a second, 16 writers | 2,871; 4,360; 3,445 | 2,550; 2,943; 3,816 |
| 100,000 rows, s | 9.47; 4.47; 6.29 | 6.50; 5.29; 4.33 |
| 8 hits, µs | 378; 214; 263 | 281; 268; 227 |

The median rate of commits is 15% lower, which is within the spread of the runs.
