# A kept stage holds the whole value

Found by a model that read [the fix for futures that never end](a-passing-fault-breaks-the-client.md) and then ran it. For that fix, a future lists the stages that are derived from it, and each points back to it.
Nothing undid those links. So an application that kept only `getAsync(key).thenApply(Versioned::found)` kept each value too, and filled its heap.

The links serve only if memory runs out while the stages are told. They are now cut once all have been told, or mended, which allocates nothing. A stage that is derived later starts no list of its own.
Weak references would have cost an object for each stage, and work for the collector.

The list takes no lock, so a stage that is derived in the very instant of the end can keep its link. That holds one value for as long as that stage is kept.

Test: `LoopFutureTest`.
