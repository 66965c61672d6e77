# The gateway failed pipelines that it could have served

The first three were found by a model that tested the gateway, and the last by a user's report.

## A half-closed pipeline lost its tail

`nc -N` sent 6,000 `SET`s, got 1,903 replies and a clean close. If the input ends while reading is turned off, Netty 4.2.21 has no event left to wait for, and takes the socket out of epoll. It still holds it for added, so its next change fails and closes the connection.
The finder saw this when reading was turned on again. Waiting for room for a large reply is such a change too.
We guessed that any half-close would do, and our first test, of one large reply, passed without the fix. It takes a full queue.
The gateway now sets a flag that names no event. Netty has no public call for that, so it takes reflection, and the test will notice if a later Netty moves the method.

## Conflicts counted as a stall

Of 30,000 pipelined `RF.CAS` that mostly conflicted, over 27,000 were refused for having waited too long. Only a reply that was no error counted as progress, and `CONFLICT` is one.
Now only `REFUSED`, `UNKNOWN` and `UNAVAILABLE` do not.

## Hits fell 9 s behind stalled reads

With storage paused and one key in 100 not cached, 2,000 reads a second fell behind without limit. Replies leave in order through a window of 256, and each late read still got 250 ms.
Replies that are ready behind a late one now leave the window, up to 8 MiB of them while memory is plentiful. The late reads of one backlog share one grace, and get 10 ms each after it.

## A reader that paused for 1 s was cut off

[paused-readers.md](../paused-readers.md) has that fix. Clients that stall on different large values can now keep other large reads out for 5 s, where it was 0.5 s.

Tests: `FarewellTest`, `RedisSessionTest` and `MemoryTest`.
