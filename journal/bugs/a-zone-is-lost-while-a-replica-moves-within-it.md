# A zone that was lost while a replica moved within it stopped a group

Fixed. No write was lost, and no read was stale.

## How it showed

One run of `audit/run replicated --deployed`, on a crowded machine, killed zone a while replicas moved into it. A third of the keys took no write for 75 s, until the zone's nodes were started again.

## Cause

The logs show that placement was replacing `storage-1` by `storage-4` in group 1, and both are in zone a. It added the newcomer before it removed the other. The zone was killed 2 s after the newcomer had copied its snapshot,
and the two other members elected no leader. That fits a group of four voters, of which two are no majority. We did not read the group's configuration from its log.

## Options

| Option | Verdict |
|---|---|
| Remove the old voter first, once the newcomer has caught up | For a moment the group has two voters, and the loss of either one's zone stops it |
| Go by way of five voters | The way there leads through four, and four voters in three zones always have two in one |
| Remove the old voter sooner | The gap gets shorter, and stays |
| **Swap both in one joint configuration** | Chosen. The zone has one vote in each half |

## What a swap breaks

JRaft already passed every change through a joint configuration, so we expected a change of two lines. But three things looked only at the new half. That had been safe, because any majority of three voters meets any majority of those and a fourth.
With A, B, C before and D, B, C after, B and D are a majority of one half, and A and C of the other.

| Who counted only the new half | What could happen | Now |
|---|---|---|
| JRaft's ReadIndex | B and D confirm a read while A and C have elected another leader: a stale read | A round that ends during the swap is made again |
| Admission | C and D let a wiped B in, though A and B had committed more. Only the witnesses would have noticed | Each count must be enough in both halves |
| The wait for every voter (G11) | A write is acknowledged without A, and the swap is then undone | All whom the last configuration in the log names are awaited |

`model/swap.pml` has the first two as planted bugs. `SwapTest` strikes as the joint entry first leaves. It fails if the swap is an addition, and if rounds count during it.

Admission's reports kept their format, since 0.3.2 must read them: during a swap they list both halves one after the other. JRaft shows the old half to nobody, so `Swaps` reads its field.

## What is left

Only moves within a zone swap. Elsewhere four voters survive the loss of a zone, and adding first never lowers the number of copies.
While a member of the group still runs 0.3.2, placement adds and then removes, because that release knows neither the order nor the counting.
