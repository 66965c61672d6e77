# A passing fault in the application breaks the client for good

Partly outdated: open links have since [left Netty's pipeline](../a-thin-transport.md), and `FramedHandler`, `NettyLink` and `HotBuffer` are gone.

Found by models that tested the client and linked mode inside an application.

| How it showed | Cause | Fix |
|---|---|---|
| After a full heap, every read failed with `IllegalReferenceCountException` | An error escaped into Netty's read loop, which released the loop's one buffer twice | Nothing escapes from `FramedHandler`, and a released buffer is replaced |
| After a full heap, a linked server kept its ranges and took no writes | A loop's thread had ended, or the handler that fails the node had no memory | Loops outlive the error (`LastingLoops`). The failure is noted with no allocation, and a thread that is already there stops the server |
| With no file descriptors for 0.5 s, 47 of 50 calls never ended | `connect` threw, which left the inbox undrained | A link with no socket is simply closed. The drain and the tick go on in a `finally` |
| A checked exception from a reader made 200 other writes unknown | Only unchecked ones were caught | Everything is caught |
| A `join()` in a callback stopped the client | It waited on the loop for the loop | The client's futures throw there (`LoopFuture`), and blocking calls time their own waits |
| A linked `read` outlasted its timeout | Each round had a whole timeout | The rounds share one |

`FullHeapTest` ([how it works](a-full-heap-gives-another-keys-value.md)) found three more after we thought we were done: a link that stayed open in the client's eyes because noting its end needed memory,
a request that keys went on joining although it would never leave, and a reconnection time that began at 0 on a clock that may be negative.
The rule that they share: set a flag that says "it is queued" after the queueing, and a flag that says "it is over" before anything else.

A model that tested the fix found that linked mode made futures of its own, without the guard against `join()`. It now uses the same class.

Other tests: `CarelessCallersTest`, `OutOfMemoryTest` and `LinkedModeIT`.

A future was still ended only by the loop, and so was late while that was held up. In a new process, loading classes on a busy machine did so for up to 4.7 s.
A timer for each future would take a lock for each call. So a `Watchdog` looks every 50 ms, and only once the loop has missed three looks does it end what is overdue, as a cancel would.
It leaves alone the calls that were made on the loop, whose callbacks may rely on running there. A write that it finds unsent is refused: if the loop sends it after all, it has expired (C10).
The test that showed this used the simulated loop, whose clock stands still with it, so no fix that keeps simulations repeatable could pass it. `RealLoopTest` holds up a real one.

Netty 4.1's loops [needed another fix](#netty-41).
A loop waits for up to 5 s for the memory to set a timer, which holds up whatever shares it.

## What the JVM does only once

A model that tested the client in a 64 MB heap found two more. `FullHeapTest` sees neither, since it fails only our own allocations, and none in a static initializer.

| How it showed | Cause | Fix |
|---|---|---|
| In 11 of 16 applications whose first write met a full heap, every later write threw `NoClassDefFoundError` | A static initializer had failed | The first `build()` runs them all. It follows the names in the class files, since a list would miss the compiler's own classes for `switch` |
| A few futures of `putAsync` and `snapshotAsync` never ended | `CompletableFuture` takes a stage off its stack before it completes it, and loses it if that needs memory | A future remembers its stages. If completing it throws, the sweep fails those that have not ended. A snapshot has an operation of its own, which ends it half a second after its timeout |

A stage of a read that is failed in this way gets an `OutOfMemoryError`, not a `ReadException`, since it may have gone on to write.

Cost: the first `build()` of a JVM took 0.9 to 1.1 s of its thread's CPU, where it had taken 0.35 to 0.5 s (four runs each, on a busy machine). The whole process took about 0.4 s more.

Tests: `OwnProcessTest` and `CarelessCallersTest`. Not covered: a lambda or a class of the JDK or Netty that is first linked while the heap is full.
`OwnProcessTest` lists the initializers that a first write still runs, and is expected to fail. It shows where a full heap would do harm, not the harm itself.

Each `+` on strings was such a first use too, as a model that tested the client saw in `Failure`. The client and the wire module are now compiled with `-XDstringConcat=inline`. `OwnProcessTest` reads two class files to check that.
The option moves the allocations that `FullHeapTest` fails, and that test passes with it.

## Netty 4.1

Its loop rethrows any `Error`, its class is final, and its channels accept no other. Its executor cannot run it again either, since the loop marks itself as shut down on its way out.
A new loop would lose the old one's tasks, timers and links. A whole new client behind the same object would forget which writes were abandoned, and is impossible on an application's own loops. So we left it open for some releases.

But the loop need not get that far out. Its first task now calls the loop's own `run` by reflection, and calls it again after a full heap (`OlderLoops`). Any other error ends the loop, as on 4.2.
Cost: these loops start their threads when they are made. A socket's event that the error interrupted may be lost, which a client takes for a silent server.

We ran eleven clients on Netty 4.1.135 with epoll, in a heap of 64 MB that was filled six times. In three runs without the fix, 3, 0 and 1 loops ended. In three runs with it, none did. One run of each with NIO lost none.
`LoopsTest` throws the error inside a loop of the older kind. Its marked test had made that loop with Netty alone, so no fix of ours could reach it. It now makes it as `Sockets` does, and strikes three times.
