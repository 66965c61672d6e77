# After a restart on a full disk, older deletes freed no room

Found by a review of RocksDB's source, and shown on the class alone.

**Cause.** With a limit on open files, RocksDB loads the counts of only 20 tables at a time. The others report no deletes, so the compaction in steps said that it was done.

**Fix.** It takes the counts from the tables' own properties. Treating a table with no counts as one with deletes was the other option, but that rewrites tables for nothing on a disk that is full.

**Cost.** Each step reads the properties of all of a replica's tables. Steps run only while the disk is full. We did not time it.

**Test.** `ReclaimerTest.deletesFromBeforeARestartAreSunkToo`.
