# After one full heap, every closed client leaked

An independent test noticed it, because its script for [a lost recall](a-full-heap-loses-a-recall.md) ran out of memory and gave no verdict.

We mended a copy of that script. It now retries a failed read and does not take it for a fresh one, fails if a client answers nothing for 30 s, waits for each close, and measures what closed clients leave.

| | Reads answered | Stale | Left by each closed client | Slowest close |
|---|---|---|---|---|
| Before | 56 of 56 | 0 | 80 KB | 5,011 ms |
| After | 296 of 296 | 0 | 0.2 KB | 22 ms |

Each is one run of 130 s, with a heap of 48 MB that is filled once for every four clients.

## Cause

A heap dump showed the closed loops in the queue of Netty's `GlobalEventExecutor`, whose thread was gone. Netty tells the listeners of a loop's end on that one thread, and does not start it again if an error has ended it.
So no later loop of the process freed its buffers, and each `close()` waited out its 5 s.

## Fix

Our loops have a termination future of their own, which their thread completes as it ends. Under Netty 4.1, whose loops cannot be extended, the leak remains.

Test: `LoopsTest` holds the global thread up, and closes a loop.
