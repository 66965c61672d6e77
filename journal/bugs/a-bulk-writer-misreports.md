# A bulk writer says "not applied" of an applied write, and writes after it is closed

Found by a model that tested the client.

`ofDistinctKeys` reported only its last attempt. An unknown first attempt that was applied, followed by refused repeats, was reported as refused. The write now stays unknown unless a repeat commits.
A repeat that meets a conflict may have met its own first attempt, so it is reported as unknown too. It does not stop the writer, since nothing of it can land any longer.

A writer that stopped forgot its other open writes, and 50 rows were written seconds after `close()` had returned. It now waits for them, which can take a write's timeout.
Cancelling them would be quicker, but one that has left could still be taken up afterwards.

Tests: `BulkWriterTest`.

## An interrupt

A model that tested the client interrupted a loader while its writes waited for a new owner. `close()` returned at once, and the writes left 2.4 s later and undid 25 revocations.
Each wait gave up on the interrupt flag, and cancelled only a stage that was derived from the write's future.

A `BulkWriter` now waits whatever the flag says, and stops at the next `put`. It also waits when a callback throws, which the same model found next. The same mistake was in `putAsync` and in an observed client's `put`: cancelling any derived stage now stops a write that has not been sent.
Tests: `BulkWriterTest.anInterruptStopsItOnlyOnceItsWritesHaveEnded` and `WriteStoriesTest.aGrantThatIsCancelledBeforeItIsSentNeverLeaves`.

## A repeat with no version

`ofDistinctKeys` also repeated unknown writes that had no version, so a repeat could undo a revocation. The manual warned of it, but the name promised only that the caller's own keys differ.
It now repeats a write only if it names a version. A load still repeats its writes of absent keys, through `ofLoader`, since servers refuse a loader once anybody can delete. Without that, each owner's crash would stop a restore.
Test: `BulkWriterTest.anUnknownWriteWithNoVersionIsNeverRepeated`.
