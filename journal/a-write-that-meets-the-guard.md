# Showing that a late write meets the guard

This ships, but for the held writes in `chaos`. The figures are of the tree of 03daedd8.

Evidence: the demo failed 2 of 4 runs on an idle machine before, and passed 50 in a row on a busy one after.

## The problem

The demo and `verify stalled-write` hold a write between a cache server and storage, move the range, and let the write go. The demo often failed with "storage never saw the stalled write".
The scenario never failed. Both had one cause. Bytes in the network are addressed to one storage node. A new cluster evens out its leaders in its first seconds, and a node that
no longer leads answers `MISROUTED` without looking at a guard. The demo accepted only `FENCED`. The scenario accepted any refusal, so it could pass with no fence at all.
`chaos` held links too, but never looked whether a held write arrived.

## Options

| Option | Verdict |
|---|---|
| A follower passes a write on to the leader | A change of the product for a test's sake |
| The proxy delivers the held bytes to the present leader | They are the middle of a stream, and mean nothing on another connection |
| A command that gives the lead back to that node | Placement would even the leaders out again at once |
| One storage node | Not the system that we ship |
| Wait until placement has settled | Removes the usual cause, but a busy machine can still have an election |
| Call such an attempt void, and stall another write | Needed for those elections |

We took the last two. An attempt is void only if storage itself reports the write as misrouted. A write that never arrives fails, as does a fourth void attempt, and the key of a void attempt must still be unchanged.
None of the 50 runs needed a second attempt.

The demo also set its hold before the write, so a cache server that still had to find storage's leader would never have sent it. The hold now begins with the write's own bytes.

## The pause point moved

Since [the fix of merged writes](bugs/merged-writes-share-an-outcome.md), owners write through `writeInTurn`, so `PausingOwner` stops at that call. A model that had not written the change found it right, and as strict. It is the cache's only call that writes, and stands where the former one did. All writes of one call have the same keys, so the first tells. If the pause were missed, the scenario would fail.
