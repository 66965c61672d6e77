# DDL on a fronted table with many partitions took quadratic time

Status: fixed. Test: `aPartitionCostsTheSameHoweverManyThereAre` in `DdlTest`, which counts the catalog's rows that are read.

An independent test could not front a table of 200 partitions, and adding 365 locked the table for 64 s. After each command, the event trigger looked at every partition for a missing trigger.

It now looks only at the command's own table and its partitions. Our first version did that in one join, and still took 29 s to front 1,000 partitions, 26 s of it in two queries on `pg_trigger`. With a lookup by index for each partition it took 1.0 s, beside the closing.
Adding 365 partitions to those 1,000 took 5.7 s: 2.5 s for the closing, about 0.5 s in our other functions, and the rest in PostgreSQL. These are single runs, on a busy machine.

Each lease, and each DDL command while a generation is open, still surveys all partitions. That took 25 ms for 1,000. Operators' commands may now run for 60 s, where they had a cache server's 8 s.
