# With the controllers down, one guard ended a whole lease

## How it showed

Models that tested histories and ownership found three ways. After a storage node's drain, after a loss of guards that seemed over, and after an orphaned early guard,
an outage of the controllers stopped every write: 2,322 of 2,322 in one run. `status` had shown no problem before.

## Cause

Routes and guards were mended only where a request met them, so an idle store kept a route to a group that had ended, and unwritten ranges stayed unguarded.
Storage's renewal (L10) then got silence or a no for those, which lapsed the whole lease.

## Fix

- `RouteWatch` reads the directory round and round, once for each process.
- `GuardAudit` asks one group a second whether the server's guards stand, and after a no asks range by range. Such a range gets a fresh token.
- A silent group is suspended alone (L12), and so is a denied range. The early guard is gone.

Installing each guard again would have found the fallen ones in one batch. But a leader's marker outranks its range's token, so that would have stopped sound ranges.

## Tests

`GuardAuditTest`, and `ControllerListStoriesTest.anIdleStoreFindsEveryTabletAfterAGroupHasEndedAndTheControllersHaveGone`. All four real cases pass.

## Cost

Each cache server makes one read of storage a second, and each process that uses storage one lookup a second, or fewer in a large cluster.

## What is left

A guard that falls while the controllers are down suspends its group's share until the audit has come to that group, which takes a second for each group.
