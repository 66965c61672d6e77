# Moving a range only to a server that can serve it

This entry describes the tree of 03daedd8, which was never released. All of it ships.

Evidence: simulated stories (`FitTargetTest`). The faults were first seen on real processes.

## The problem

A move gives up a working owner before it knows that the next one can install a guard. Three faults came of that.

- With PostgreSQL down, 500 moves a minute put 167 of 1,024 cached ranges out of service in 20 s. With no moves, hits would have gone on.
- A server with a mistyped database name renewed its lease, and so was given ranges.
- A server held to 50 Mbit/s was emptied, and 30 s later was given its full share again. 50,720 queries failed.

## Options

| | Judgement |
|---|---|
| The leader stops all moves while it cannot reach storage | Says nothing of the target's own link or address, and one silent group would stop every move. |
| Use the trouble that servers report with their renewals | It comes 2 s after a failure, and an idle server has none to report. |
| **The target asks storage about the range, before it answers the prefetch** | One read beside the copy, and no new message. A move with no answer was already called off. |

A drain must end even with storage down, so it skips the question if its target reports trouble. The planner picks such a target only when there is no other.

Ranges with no owner are granted without a prefetch. So a new server reports trouble until storage has answered it once. It asks at random positions, or one silent group would keep it idle.

## A server that its clients cannot reach

Only owning ranges shows whether clients are back, so some trial is needed.

| | Judgement |
|---|---|
| Stay unfit until an operator says otherwise | Safe, but a cut of a minute would take a server out for good. |
| A full share after a wait that doubles | What we had. Each trial is the whole fault again, for the 5 s that a verdict takes. |
| **1/64 of a share, doubled after each 5 s with no complaint** | A server that is still cut off gets one small share, and loses it at the first verdict. A slow one stops at about twice what it can carry. A healthy one is back in about 30 s. |

A server on trial inherits nothing from a dead or drained one, unless nobody else can.

## Left

A move away from a silent owner skips the prefetch, and with it the question.
