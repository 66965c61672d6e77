# `export` crawled, or failed, when one tag was large

Found by a model that tested PostgreSQL as the store: 76,800 of 1.1 million keys in 100 s.

**Cause.** The generic plan took the smaller index, which ordered the scan only by position, so each page read and sorted the whole tag. Keys that share 256 bytes cost that under any plan.

**Fix.** `rangefence.scan` walks the indexes of listings in their own order, and sorts nothing. Values are fetched by key afterwards.

**Tests.** In `PostgresStoreTest`, `aPageOfAScanInALargeTagReadsNoMoreRowsThanItNeeds` counts the rows that a page reads, and `aScanPassesFromLongKeysToShortOnesAndToTheNextTag` checks the order.

**Cost.** One more index probe for each value of a scan.
