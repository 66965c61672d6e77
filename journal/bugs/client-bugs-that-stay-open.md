# Bugs of clients and gateways that stay open

We looked at each once more for 0.4.1, for a rule that is exact.

## No rule can fix these

Each has two runs in which the server gets the same bytes at the same times. It must apply the write in one and not in the other, and so is wrong in one, whatever it does.

| Bug | The run in which it must not apply | The run in which it must |
|---|---|---|
| A resent `SET` or transaction | The library reconnects, and repeats a grant that has since been revoked | The program reconnects, and grants again on purpose |
| A late `SET` | The network held it until after the revocation | It was sent after the revocation |
| A lost `WATCH` | The connection broke after `WATCH`, and the library went on with `MULTI` | That program ended after `WATCH`, and another began with `MULTI` |
| A lost `MULTI` | The next `SET` belongs to the broken transaction | It is another program's lone `SET`. The stray `EXEC` that tells them apart may be sent only after its reply |
| A killed client's last write | The client died after it sent the write | The client lives, and its next packet is just as late |

Refusing both runs is the default: plain writes are off, and a write that names a version is safe in all five.
Asking the client before each commit would only move the last case, since it can die just after it has said yes.

Spring looks only at the reply to `MULTI`, which is due before the gateway has seen a key. To refuse it refuses every transaction. Closing the connection at a failed `EXEC` would make libraries resend.

`PlainWriteHazardsTest` and `WriteStoriesTest` show them.

## These could be fixed, and were not

| Bug | Why not | Test |
|---|---|---|
| An `RF.STEP` read whose choice of keys always changes | Owners would have to pause writes between two commands, on the word of a token that the caller can make up. Any reader could then hold up revocations while doing no work. The read fails at its timeout, and is never wrong | `ExactReadsTest` |
| Readers that stall hold the memory for large replies for 5 s | Until it goes on, a client that pauses looks like one that has stopped. A reply that has begun can only be finished or its connection closed, and [closing sooner](../paused-readers.md) made libraries resend writes | `MemoryTest` |
| A small read waits behind a snapshot's step of tens of thousands of keys | It needs a line for each caller on each link, on the path of every read | `WideReadsTest` |
| One prefix of 40,000 keys times out at a round trip of 40 ms | Each page begins at the last key of the one before. Servers refuse larger pages, so those need a new message, and new limits on the pages that servers keep and lease | `ExactReadsTest` |
| A successor with slow clocks that is founded within seconds | [Today's messages cannot tell it](a-successor-with-slow-clocks-is-not-followed.md) from a cluster that ran beside ours, whose data must never be read | `ClusterTrackerTest` |
| A full heap breaks a library's class at its first use | Over a hundred initializers of Netty and the JDK run for the first link and write. A list would differ with each release of either, and cannot name the classes that the JDK generates. Only a real exchange runs them all, and `build()` waits for none | `OwnProcessTest` |
