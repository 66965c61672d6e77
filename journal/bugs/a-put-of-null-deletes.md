# A put of null deletes its key

Found by a model that tested the client with bad input. `put(key, rows.get(name))` with no such row returned a version, and the stored value was gone, since `write` takes null for a delete.
`Condition.ifVersion(null)` threw only in the codec, on the loop, where it took other callers' parked writes along.

All four forms of `put`, and the condition's constructor, now throw `NullPointerException`. `Batch.put` and `checkStamp` already did, and `BulkWriter.put` throws before it writes.

Test: `CarelessCallersTest`.
