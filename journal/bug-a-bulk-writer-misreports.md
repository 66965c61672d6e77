# A bulk writer says "not applied" of an applied write, and writes after it is closed

Found by a model that tested the client.

`ofDistinctKeys` reported only its last attempt. An unknown first attempt that was applied, followed by refused repeats, was reported as refused. The write now stays unknown unless a repeat commits.
A repeat that meets a conflict may have met its own first attempt, so it is reported as unknown too. It does not stop the writer, since nothing of it can land any longer.

A writer that stopped forgot its other open writes, and 50 rows were written seconds after `close()` had returned. It now waits for them, which can take a write's timeout.
Cancelling them would be quicker, but one that has left could still be taken up afterwards.

Tests: `BulkWriterTest`.
