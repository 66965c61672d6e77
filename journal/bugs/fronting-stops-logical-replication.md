# Fronting stopped the user's logical replication

Status: fixed. Tests: `aPublicationOfAllTablesHasNoneOfOurs` and `aSubscriptionMayWriteAndThenTruncate` in `AdministrationTest`.

An independent test found two ways.

A publication of all tables included our table of fronted names, which the subscriber lacked. Each definition is now the text of a function. An unlogged table would not be published either, but a crash empties it.

A subscription failed for ever at a transaction that wrote a fronted table and then truncated it. Our deferred trigger looked for a row that was gone, and `SET CONSTRAINTS` is not replicated.
The table's trigger is no longer deferred. It only notes keys, and queues lists of them on our own table, whose trigger takes the intents at the commit. So a transaction may also write and then alter its table.
The cost is a row inserted and deleted for each list of keys, where there was one for each transaction.

A subscription that acts as another role may defer no trigger at all, on PostgreSQL 16 and later. It used to fail, and now waits for a round for each key.
