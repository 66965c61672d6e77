# With a nearly full heap, a read succeeds with another key's bytes

Found by a model that tested the client inside an application: 7 to 15 wrong values in 10 to 28 squeezes of the heap.

A read that still waits for another server holds its values in the frame, and copies them once the frame has been gone through. If one copy failed, that read and those of later rows
kept pointing into the loop's buffer, and delivered whatever lay there later.

A failed copy now fails its read, and a lent value throws once its frame is over. The second fix needs no memory, so it holds when the first cannot run.

Reading every allocation for the same mistake found two more ways to a wrong answer:
- A request keeps its keys and their readers in two lists. A failure between the two additions shifted them, so later reads got their neighbours' values.
- A slot took its new version before its value was copied. If failing the read failed too, the read could go on with the old value. A read is now doomed first, by a flag.

`FullHeapTest` puts a check before each allocation in the client's and the protocol's bytecode, and fails each in turn: once, for 30 ms, and with the link left open.
Frames are overwritten after use. It requires that no answer is wrong, that every call ends, and that the client works again 100 ms later.
It does not reach allocations inside the JDK's collections or Netty, beyond the calls that it names.

Later we found that it never showed the wrong value itself. We first blamed the way in which it tells places apart. In fact none of its reads had to wait for a second server.
The story now divides its keys between two, and `aValueThatIsLeftInItsFrameShowsOtherBytes` takes both fixes out and requires a wrong read.
That found one more bug: a read that could not allocate its second round counted the round all the same, and then threw whenever a link looked at it.
