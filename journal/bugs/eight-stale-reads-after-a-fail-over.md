# Eight reports of stale reads after a fail-over

Status: closed as the checker's mistake, by the evidence below. The record is gone, so there is no proof.

[An independent check](../independent-check-of-0.4.0.md#an-hour-of-fronted-tables) reported eight stale reads after a fail-over that had lost commits. Three were reads by plain SQL, which no cache can make stale. That checker learned the table's states from the writers, and one writer behind the pooler had missed the fail-over.

We no longer had that record, so we repeated the case with a checker that does not ask the writers. Each transaction also inserted its number into a plain table. After each fail-over, the former primary was started on another port, and said which commits it had.

Six writers used PgBouncer and PostgreSQL 15, beside Java clients and the gateway. Eight fail-overs lost 269 of 2,188 commits, during 1,050 moves.
All 23,711 reads between the fail-overs agreed with the primary of their time. Another 2,252 began during a fail-over or within 2 s after it, and none missed a later commit. The checker caught a planted read of a lost commit after each fail-over.

Its first version judged every read by every primary, and so reported violations. We corrected it, and left the record as it was.
The run was of today's code, so it does not prove that the earlier code was right.

## Why it is no longer listed

- That checker certainly lacked a state of the table, since it also blamed three reads that PostgreSQL itself had answered.
- One state was added to a copy of its record: the rows that the writer had seen before its three lost commits. That explained all eight reads at once, the five of the cache with the three of SQL. It did not explain away the run's one real bug, a torn read.
- A checker without that blind spot found nothing in eight more such fail-overs.

So no read is left that needs a bug to explain it, and there is nothing that a test could show or a user could avoid.
