# A gap in the table of fallbacks, and a harness that could not see it

**Shipped in part.** This entry describes the tree of 03daedd8, which was never released. Both fixes of the fallbacks ship.

Evidence: each test fails with its fix taken out.

## The problem

Reading the code showed that `Fallbacks` replaced an attempt in two steps. A write's resend that looked in between gave the write up and unmarked its key,
while the write could still land under the next attempt's guard. That is a stale hit. The simulation has one thread, so it could never show it.

The harness for such races caught only `RuntimeException` on a raced thread. A broken invariant is an `AssertionError`. `RacesTest` now plants a race that is reported each way.

## What we did

- The table is published once for each change. Making the reader look twice would have left the gap for the next reader.
- Each table that several threads use, and that an answer or a commit rests on, has a test under Lincheck. None of the new ones found a further fault.
- The rings of samples for statistics have none: they may lose a sample by design, and Lincheck takes their long loops for a hang.

Lincheck assumes sequential consistency. The plain field that the same reading found, `HeldRange.stage`, is the kind of fault that it cannot see.

## A second gap, in time

A target that heard of its move's record just after its term had ended neither served nor offered its token. The window is one tick of 100 ms:
of 37 arrival times 25 ms apart, one hit it. Offering the token would be wrong there, since the target's map may send clients to it while the old owner serves.
The target releases the range instead, and falls back as any old owner does (M6).
