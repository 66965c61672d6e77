# Two loops wait for each other's close

Found by a model that ran one program against 0.3.0 and its successor. Two loops each closed all the clients of one `buildOnEach`, which took 10.2 s where it had taken 83 ms.
Since [`close()` waits for the writes that are out](a-closed-clients-write-lands-later.md), each loop waited for the other's client, whose end needs that other loop.

`close()` now treats every loop of a `buildOnEach` as the client's own: it returns at once there, and the rest follows. A caller that closes them all on one of those loops could never wait for that loop's client, so it already had to let its writes end first.

| Option | Verdict |
|---|---|
| Never wait on any event loop | An application that closes a client on an unrelated loop would lose the wait unawares |
| Give up the wait only when it would close a cycle | Whether `close()` has waited would depend on a race |
| Wait only if a write is out | Two loops with writes out would still stand still |

Test: `RealLoopTest`.

## Clients that were built separately

They still stood still for the write timeout if each was closed on the other's loop. `Closing` now notes which thread waits for which client, and so sees a cycle of any length.
The objection to that, above, was that a caller could not know whether `close()` had waited. But what it must wait for needs no loop: a loop that stands in a `close()` sends nothing more, so its writes' last deadline is known.
The thread that would close the cycle waits for that deadline, which is about 1.5 s after the last write, and returns. Only the futures end later.

Test: `RealLoopTest`, with rings of two and three loops. No test has a write out in such a ring.

## A linked cache that is closed on its own loop

Found by a model that tested the clients. `close()` in a callback held the loop while it handed the ranges over, and then ended that loop, so 161 of 200 open writes ended as unknown.
On that loop it now leaves all of its work to a new thread, which is no daemon, so that the hand-over ends even if `main` does. Test: `LinkedModeIT`.

Two that were closed on each other's loops waited out their open calls' timeout, as a model saw by reading. A linked `close()` now joins the same record of who waits for whom (`Waits`),
and the one that would close a cycle goes to a new thread too. Test: `LinkedModeIT`.
