# Checks that had been dropped or eased

A review of the journal listed five checks that 0.4.0 had dropped or eased. None of these gaps gives a wrong answer, and no fix of the product was tried.

| Check | Now | Result |
|---|---|---|
| On PostgreSQL, `controller-outage` asks only for a quarter of the hits if writes were in flight | `DatabaseOutageTest.besideWritesInFlightEveryOtherKeyStaysAHitForAMinute` asks for every hit, in simulation, with the controllers paused and killed. The scenario is unchanged | Passes |
| A crowd reads a rewritten key within 25 ms | `FanOutTest.aCrowdReadsAKeyThatKeepsChangingWithin25Ms`, as it was | Expected to fail. The warranties that met it made each such write wait for 100 ms |
| A server that has just started sends 20 writes side by side | `BatchesTest.batchesThatOnlyCheckTheSameKeyCommitSideBySideOnAServerThatHasJustStarted` | Expected to fail. [The window starts small](../a-flood-that-fills-every-window.md), so that a flood cannot fill it |
| No read is hedged while most servers are behind | `StallTest.noReadIsHedgedWhileMostServersAreBehind` | Expected to fail. With no hedging, no backup helped a slow owner after a cold start |
| `audit/run --contended` shows a paused write | A metric now counts the writes that waited for a snapshot, and the audit fails if it stays at zero | Restored in 0.5.0 |

## An idle server notices silent controllers late

The first form of the new outage test had 12 writes in flight. With the controllers paused, a key that was written a second later became unreadable too.

The manual said that only the writes of the first 250 ms wait. But a server counts that time from its own first commit that is not recorded. An idle one learns of the silence when its session ends. In simulation, its first write was still left unknown 1.5 s into the outage, and was refused from 2 s on. That key cannot be read until the controllers are back.

`anIdleServerRefusesAWriteASecondAfterTheyFellSilent` shows it. The outage test now has 48 writes in flight, so that each server has one. [It is fixed since](an-idle-server-notices-silence-late.md).
