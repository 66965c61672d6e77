# One caller's stack overflow breaks the shared client

Found by a model that tested the client. A request recursed with a `get` at each level, and its `StackOverflowError` struck in the hand-over to the loop, which is a call's deepest part.
The flag that says "a drain is queued" stayed set with no drain queued, so every later call of any thread timed out. [The fix for a full heap](a-passing-fault-breaks-the-client.md) undid such flags only for `OutOfMemoryError`.

They are now undone for both errors. That cannot reach Netty, whose queue and wake-up can be left half done in the same way. So a call from outside the loop first descends 96 frames (`StackRoom`), and overflows there, before anything has changed.
The JVM has no way to ask how much stack is left, and its reserved stack is for the JDK's classes only.

Not covered: a class that is first loaded at that depth, and a recursion on the loop itself.
A linked read that goes to the process's own server descends too, since a model saw by reading that it could tear that server's loop.

Cost: those frames, for each call from outside the loop that needs the network. It was not timed.

Test: `CarelessCallersTest`, with an injected error. Where a real one strikes depends on the compiler, so only the finder's program covers `StackRoom`.

The descent first broke two tests of `ClientRacesTest`, whose model checker takes so deep a recursion for a livelock. It is now made only for a loop that has a thread, since no other has a queue of Netty's. The tests are unchanged.

## An overflow in the wait

Found by a model that tested the fix. Parking a virtual thread takes more stack than the hand-over, so a blocking `put` could throw with its write still open, and that write could undo the thread's next `delete`.
A blocking write is now given up on that error and on a full heap, as on an interrupt. Test: `CarelessCallersTest`, with an injected error. The application's own wait for a future is not covered.
