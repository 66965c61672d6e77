# Maintenance of PostgreSQL is no damage

Models that ran the cluster on a database that others maintain found four ways in which routine work stopped it.

## `REINDEX CONCURRENTLY` looked like a broken restore

The check for missing parts found an index by `to_regclass`, which sees the latest catalog, and read its validity in the statement's older snapshot. A rebuild swaps names, so for one look the index seemed absent.
The cluster dropped its cache, and the message advised dropping the schema. Names now come from the same snapshot. `MaintenanceTest` holds a snapshot open across a swap, so it needs no race.
No message about damaged tables advises a drop any more: the check cannot know that the operator has a dump.

On real processes, 490 concurrent rebuilds of the schema failed no call beside 7,888 writes, and 176 runs of `pg_repack` none beside 7,225.

## `pg_upgrade` needed `accept-loss`

Its result is a copy, and H6 refuses a copy while a silent server's ranges are not fenced. Nodes that are stopped together leave just that state, since no controller is left to take the ranges.

| Option | Why, or why not |
|---|---|
| Recognise `pg_upgrade` | It may have run on a clone, beside a primary that is still up |
| Trust a new process with the same name and address | The old one may run on, cut off, under a name that was moved. One of 0.3.2 may also have acknowledged more |
| Tell the controllers on the way out | They are stopping too |
| **Tell the database on the way out** | The server has closed its gate by then. A copy that has the note needs no further word of it |

The note is a row of slot -3 with the lease's holder, and the latest 4,096 are kept. A server that is killed leaves none, and the operator is asked as before. `model/promotion.pml` has the step, and a planted bug in which the gate stays open.

From 16.14 to 18.6, with all nodes stopped together, writes resumed 10 s after their start, and all 200 keys were right.

## `transaction_timeout` ended the count of rows

PostgreSQL 17 added it, and the count lifted only the two older limits. It is lifted now where the server knows it, and so is `idle_session_timeout`, which would close the pool's connections.
On 18.6, with a limit of 100 ms and a count that takes 850 ms, writes resumed 2 s after a restore.

## A start, and a server without connections

A cache server exited if the database was away, though a running one waits. It now waits for every error that passes by itself. A wrong user or certificate still ends the start.
That showed an older slip: the driver's "check that the hostname and port are correct" was taken for a fault of TLS.
A controller still exits. It may have to create the schema, and `cluster up` reports a mistyped address by that exit.

The looks at the database have a connection of their own, so a server whose pool got none called itself well. Its health now asks the pool too.
