# A linked read has no limit on its memory, and closing fails calls in progress

Found by a model that tested linked mode. `getAll` of 1,000 local values of 600 KB threw `OutOfMemoryError` in a 512 MB application, where the plain client says `TOO_LARGE`.

Hits were copied with no budget. Their lengths are now added up first and compared with the client's `readMemoryBytes`, and a snapshot's steps count together.
The limit is for each read: a local copy is finished at once, so there is nothing open to share it with.

`close()` closed the client as soon as the ranges had gone, which failed whatever was open. It now waits for the calls that had begun by then.
Waiting until none is open would never end under traffic. A hit is not counted, so it still writes to no shared memory.

Tests: `LocalReadsTest`.
