# One read of many large values from PostgreSQL killed every cache server

Found by a model that tested PostgreSQL as the store.

**How it showed.** `EXISTS` of 200 cold keys of 4 MiB ended the owner, its backup and then the third server, each out of heap.

**Cause.** A query fetched at most 8 MiB, but a batch of 128 keys kept every query's values until the last had come: 512 MiB on each of four threads.

**Fix.** A batch is one query. Its answers are handed over at once, and the keys that did not fit go back to the front of the queue. No query starts while 32 MiB of answers wait for their callers, so the lane holds at most 64 MiB. Scans count alike.

**Test.** `LaneTest.largeValuesAreFetchedOnlyAsFastAsTheyAreTaken`.

**Cost.** Two short holds of the lane's lock for each value that is read from the database.
