# A linked snapshot has no timer

Found by a model that read the code, after it had given the plain client's `snapshotAsync` [a timer](a-passing-fault-breaks-the-client.md). In linked mode the first run is on local hits, and the client knew nothing of it.
If the function's stage waited for something that never came, the future stayed open. If it came late and spoiled the run, the client began with a whole timeout of its own.

A first run that does not stand at once is now awaited inside the client's own `snapshotAsync`. One timer covers all runs, and the caller gets the client's future, with its watchdog, its limits and its care for a full heap.
A timer on the client's loop would have been a second mechanism, and would not fire on a loop that is held up or closed. A run on hits that waits for nothing still never reaches the client.

Test: `LocalSnapshotTest`.

## A function that throws an `Error`

Found by a model that read the code. A spoiled run ends by an exception from its step. If the function wrapped that in an `Error`, the blocking `snapshot` passed it on, and did not run the function again.
In linked mode that was every snapshot with a miss or a listing. Whatever a spoiled run throws is now dropped, in the plain client too, as `snapshotAsync` always did. Test: `LinkedModeIT`, for linked mode alone.
