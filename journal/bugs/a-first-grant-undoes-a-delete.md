# A late first grant undoes a revocation by delete

**Partly outdated in 0.4.0,** where [the version 0 is no condition](../writes-carry-their-conditions.md#smaller-decisions).

Found by a model that ran the examples. A grant read a key, found no value, and wrote with `ifVersion` of what it had read. If it came late or twice, with a revocation by `delete` in between, it succeeded:
every absence had the version 0. [The first fix](the-examples-grants-undo-revocations.md) only changed the recipes, as we thought that reads would need tombstones' versions, kept for ever.

They need neither. A read needs only a *bound* that every later write is above, and the owner has one at hand: the last version that it gave out. The write then asks storage for the key's stamp,
as `WATCH` does, and goes ahead if that is not above the bound (C12). A dropped tombstone is harmless, since the stamp is then the guard's, which is higher.

| Option | Verdict |
|---|---|
| Give an absence a version that is not 0 | A program that tests `version().equals(Version.ABSENT)` would take a missing grant for one that exists |
| Make `ifVersion(ABSENT)` mean "never written" | A deleted key could never be created again by read and write, and storage forgets tombstones |
| Ask for the stamp with each read of an absent key | A read of storage for most permission checks |
| A new call for stamps, to use before a grant | Programs that follow the manual would stay wrong |
| The time of the read, against the owner's recent writes | It cannot be sent to another process, which is where grants are delayed |
| **The bound travels inside the `Version`, which still equals `ABSENT`** | Chosen. Programs in one process are mended unchanged. Others send `encode()` in place of `value()` |

Details that each took a second thought:
- The bound is taken before the key is looked up, or it could be above a put and its delete. A hit that finds no value takes the bound and looks again, so that other hits pay nothing.
- A token counts only once its guard is in. A backup has no token, so it asks storage for the stamp: one more round trip on its first read of an absent key.
- A leased copy keeps its bound, and a new guard would then fail every attempt for as long as the lease was renewed. So a new guard recalls the range's leases, and a failed check recalls the key's.
- Two versions that are equal now differ as conditions. That is the price of keeping old programs working.

**What no fix can reach.** The number 0 says nothing of any read, so `ifAbsent()`, and a version that went through `value()`, hold again after a delete.

**Costs.** 8 bytes and a second lookup for each absent answer. A read of storage for each write that rests on one. A conflict with no write behind it if the range moves or gets its next token
between the read and the write: for a range that takes writes, once in five to ten minutes. Storage would have to keep tombstones for longer to avoid that. An older server or client gives no bound, and behaves as before.

Tests: `AbsenceStoriesTest`, for a miss, a hit, a leased copy and a backup; `LocalReadsTest` for linked mode; `model/absences.pml` with planted bugs.
The recorded workloads use `ifAbsent()` after a read that found nothing, as they did in effect before, since a history does not say which absence a write rested on.

## A read beside the revocation

Found by a model that recorded clients' requests, with no fault, in 174 of 300 tries. A revoker sent the batch `put(state, "left").delete(grant)`. While that committed, a granter read `active` and an absence, and its grant later went through.
The bound was the last version *given out*, so it covered the delete that was still on its way. We had thought that harmless, since such a delete can be said to precede the read, and the model said so too. A batch shows the order.

The rule is now that a bound covers no write that lands within the time for which the answer is given. Reading for that found five ways to break it:

| Way | Fix |
|---|---|
| A reader of a marked key | Gets the version below the commit's, unless it saw a cached value go |
| Such a reader dated the absence after the delete from its own look, which may precede the delete | Only a look that shows the commit dates it |
| A hit on another thread, between the write's getting its version and its mark | The keys are announced first, and such a hit gets no bound |
| A hit whose thread slept through a whole delete had the old age and the new bound | Its second look compares the ages |
| A stalled read that storage answered at the owner took the higher of the stamp and the owner's bound | It keeps the stamp, or has no bound |

One bound for the range, below its oldest open write, would need no announcement. But a slow write of any key would then fail grants on keys that were deleted since.

Cost: a write that rests on a read which overlapped a delete of its key can conflict although that delete came first. The conflict's version is good for the next attempt.

Tests: `AbsenceBoundsTest`, and two more planted bugs in `model/absences.pml`, where any write that lands after the answer now counts.

## A bound from an earlier cluster

The same model kept a read's absence while the cluster was created anew, as for a restore. If the new cluster's random first token was the lower one, that bound was above every stamp, and its grant undid any number of deletes.

A stamp always has the guard's token, and no bound of this cluster has a higher one. So the two tokens must now be equal. Comparing with the owner's last version would do too, but an owner has none while its next guard goes in.

Tests: `AbsenceStoriesTest`, and a planted bug in the model.
