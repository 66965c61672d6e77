# Two loops wait for each other's close

Found by a model that ran one program against 0.3.0 and its successor. Two loops each closed all the clients of one `buildOnEach`, which took 10.2 s where it had taken 83 ms.
Since [`close()` waits for the writes that are out](bug-a-closed-clients-write-lands-later.md), each loop waited for the other's client, whose end needs that other loop.

`close()` now treats every loop of a `buildOnEach` as the client's own: it returns at once there, and the rest follows. A caller that closes them all on one of those loops could never wait for that loop's client, so it already had to let its writes end first.

| Option | Verdict |
|---|---|
| Never wait on any event loop | An application that closes a client on an unrelated loop would lose the wait unawares |
| Give up the wait only when it would close a cycle | Whether `close()` has waited would depend on a race |
| Wait only if a write is out | Two loops with writes out would still stand still |

Clients that were built separately still wait for each other if each is closed on the other's loop, as any two blocking calls would. That costs the write timeout and no wrong answer.

Test: `RealLoopTest`.
