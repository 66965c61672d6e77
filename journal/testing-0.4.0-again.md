# Testing 0.4.0 again, and then its fixes

Status: a record. The testers were models that had not written the code.

## New tests of 0.4.0

Three independent tests ran side by side on real processes, on three to five cores each. So they judged safety, and no tight limit of time.

| Part | What was recorded | New bugs |
|---|---|---|
| The core, on both stores and with a fronted table behind a pooler | 429,057 reads, 47,185 writes, 6,068 moves and 12 promotions | 8 |
| Clients, linked mode, the gateway and the examples | About 547,000 reads and 56,000 writes, with 41 faults | 7 |
| The operator's tools | About 97,000 reads, 52,000 writes and 10 backups | 6 |

No record had a stale, torn or lost value. Nearly every bug came from reading the code and then trying the likeliest break. Each has an entry in [bugs](bugs).

## Tests of the fixes

New testers then tried the fixes, and that paid: most of the larger ones had caused a new bug, or had left a variant.

| Fix | What its tester found |
|---|---|
| Each merged write gets its own outcome | A hot key on PostgreSQL was mostly refused beside a long snapshot |
| Row security fails a query | It also failed users' own triggers |
| Python's own connections | It dialled for each `Redis` object |
| Node redials after silence | It cut a busy connection |
| Private data folders | A node that gets in by its group did not start |
| A linked cache counts addresses | `clusterId` could no longer choose |
| A slow refusal stretches no small write | Writes fail on a link that has become very slow |
| A gateway charges before it unpacks | Three other commands still fill its heap |
| Fronted reads check the catalog | `VALIDATE CONSTRAINT` still tore a read |
| The fronting format 2 | A user's event trigger, a demoted superuser, an archiver of the log and several other acts of administration each broke something. One, DDL under an old snapshot, could have given a stale read |
| No deletion without proof | `recover` ended a dispute and dropped confirmed writes. A dispute ended by itself after `gone-after`, and 31 and 33 of 48 revoked grants were then served. A false dispute could stop the cluster |

The README's known issues say which of these are still open.

## What failed in the test suite

The first whole run failed `stalled-write` on both stores. That scenario pauses an owner at a method of the store that it names by a string, and the fix of merged writes had made the owner call another. It now names that one, and checks all that it did.
Two reruns on cores that were full failed before that step, when a cold cluster refused a write as overloaded. We did not trace them.

## Leads that nobody tried

- A fail-over of a fronted database that loses commits under load, prepared transactions, and a paused server that holds a table's lock.
- The store through a pooler under faults, `pg_repack`, and the store's routines under another `search_path`.
- The upgrade's lock on the guards has no timeout, and might stall writes behind `REINDEX CONCURRENTLY`.
- Queued conditional batches may still collapse if a check takes over half a second.
- Two cache servers with closed ports can be each other's reference, so that neither is barred. `recover --without-missing` may delete disks of a named group that it has not named.
- One of three simultaneous drains, with a node dead, once hung for 120 s on a starved host.
- A subscription that switches roles, or `synchronous_commit = off` after an immediate flush, may escape a fronted commit's forced flush.
- gunicorn, gevent, and a rotation of secrets with ioredis, Jedis and Lettuce.
- Linked mode beside fronted tables, and with an application's own accounts.
- An `--abandon` that fails halfway, and copies of large replicas with a second fault.
