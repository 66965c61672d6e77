# A zone that is lost while a replica moves within it stops a group

This is not fixed. No write is lost, and no read is stale.

## How it showed

One run of `audit/run replicated --deployed`, on a crowded machine, killed zone a while replicas moved into it. A third of the keys took no write for 75 s, until the zone's nodes were started again.

## Cause

The logs show that placement was replacing `storage-1` by `storage-4` in group 1, and both are in zone a. It adds the newcomer before it removes the other. The zone was killed 2 s after the newcomer had copied its snapshot,
and the two other members elected no leader. That fits a group of four voters, of which two are no majority. We did not read the group's configuration from its log.

## Options, none built

| Option | Cost |
|---|---|
| Within a zone, remove the old voter first, once the newcomer has caught up as a learner | For a moment the group has two voters, and the loss of either stops it |
| Swap both in one joint configuration | Zone a has one vote in each half, so any one zone can be lost. It needs a new call in the Raft adapter, and admission must count both halves |

The second looks right.
