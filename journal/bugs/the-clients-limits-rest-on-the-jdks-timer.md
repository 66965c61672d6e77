# The client's last limits rest on the JDK's timer

Found by a model that read the log of a run under a full heap, in which the JDK's delay scheduler had died. The JDK does not start another, and any callback of the application can also hold that thread.
A future on a held-up loop then had no limit, and nor had a `close()` whose loop was stuck.

| What used it | Now |
|---|---|
| The limits of `close()`, in the client, in linked mode and in the cache server | The waiting thread times itself (`Waits`) |
| The watchdog | Sleeps on a thread of its own while calls are open, which needs no memory. It leaves callbacks to further threads, and tries again at the next look if it can get none |
| A linked read from the process's own server | A timer of linked mode's own, whose thread is replaced. One for the watchdog too would have lost its next look whenever there was no memory to queue it |

The watchdog also held a closed client for ever if its loop had died with a call open, since only the loop lets go of a call. It now rests once such a client's futures have ended.

Tests: `RealLoopTest` and `OwnReadsTest`, which hold the JDK's thread in a callback. Linked mode's and the server's `close()` share the client's wait, and have no such test of their own.

Cost: one more thread for each client while it has calls from outside its loop, and for a second afterwards.
