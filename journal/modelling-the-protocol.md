# Modelling the protocol

## The problem

The protocol's safety lies in a few dozen rules, each of which prevents one interleaving. Tests on real processes meet
few interleavings. A model meets all of them, but is only worth having if it is small enough to read and to run on
every change, and if it fails when a rule is taken out.

## What was tried

| Form of `ownership.pml` | States | Time |
|---|---|---|
| Three tokens, two writes; every message and every read followed | not finished | over 100 s, and four planted bugs were not reached either |
| The same, with the three reductions below | 30.7 million | 174 s |
| Two tokens, two writes, with hand-over and revalidation | 0.9 million | 6 s |
| Two tokens, two writes, with guard loss | 2.0 million | 12 s |
| Two tokens, two writes, with sets of existing keys | 7.2 million | 64 s, so CI has one write |
| Three tokens, one write, with hand-over | 2.7 million | 11 s |

The reductions lose no behaviour that matters:

- Only a read that found a stale value is followed to its check, since no other can fail.
- A renewal's way to the controller is merged with its acceptance. A slow request is the same as a later one whose term
  runs out sooner.
- A fill that may no longer enter the cache is dropped at once, as if it had been lost.

So CI runs several small searches rather than one large one: A, B, A needs three tokens but only one write. All cases together
take about a minute of CPU.

## Time

For the server's lease, time is one fact: when the controller's count has run out, so has the server's. Read leases
chain three counts (the owner's lease, its record of the holder, the client's term), and that chain is the thing to
check, so `read-leases.pml` has real timers. It is a separate model for that reason, and has 129,000 states.

## What it showed

No rule was found wanting, and each of the 25 planted bugs gives a counterexample, so none of those rules can go. The
least obvious: a client must drop its leases after a lapse *before* it extends them. An owner forgets a silent holder
without sending a recall, so the order on the connection does not protect it.

## A tie that the model hid

`recovery.pml` broke a tie between two primaries in favour of host 0, which was always the one with the writes. The code took the first in the address, and lost a write that the model said was safe.
The model now names the hosts in either order, and `BUG_TIE_GOES_BY_ORDER` is that bug.

The rules for absences and for recovery also have planted bugs in the shipped classes: `AbsenceBugsTest`, and the controller's `PlantedBugsTest`. The choice among primaries has none,
since the simulated database is one host. It is tested on real PostgreSQL servers.
