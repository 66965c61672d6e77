# `WATCH` missed a key that was created and deleted again

Found by a model's review of the manual, which excused it. Redis fails such a transaction.

Every key with no value has the version 0, and a watch compared versions. So a grant that watched an absent key went through after somebody else had granted and then revoked by deleting.

Storage already gives an absence a *stamp*, for snapshots: the tombstone's version, or the guard's first if that is higher. Both stores do, and no stamp comes back.
A batch can now check a stamp. The owner asks storage for it under the batch's claim, so nothing can write the key between the check and the commit.

| Option | Verdict |
|---|---|
| The gateway compares stamps just before it commits | Leaves a window, in which a third client can see the delete and then the state from before the transaction |
| The owner remembers recent writes | Its record is short, and is lost with a move or a crash |
| A new request for stamps | Needs a new kind of call in the client. A check that fails already answers with the present stamp |
| **A check of the stamp, which is also the way to ask for it** | Chosen |

A `WATCH` of an absent key costs a message to the owner and a read of storage, 64 keys at a time, and its `EXEC` another read. It fails while the owner is down. A blind delete leaves a tombstone, and counts as a write.
A move of the range raises the guard, which hides older tombstones. We first answered null then, since clients retry that. The audit rightly called it a wrong answer, so it is now refused. Keys that have a value cost what they did.

`RF.WATCH` still compares keys and versions, as it says. Storage has only one stamp for all of a tag's absences, so any delete under the tag would fail it.

Tests: `TransactionsTest.aWatchSeesAKeyThatOthersCreateAndDelete`, `BatchesTest.aStampShowsThatAKeyWasCreatedAndDeletedAgain` and `GatewayTransactionsIT`.
