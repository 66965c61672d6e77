# A leader with a closed port was elected again

An independent check saw writes out for 32.7 s after a storage leader's port was closed, on crowded cores. Its logs were not kept, so we repeated the fault on seven nodes that shared two cores with busy loops.

| Busy loops | The nodes' threads waited, as a multiple of running | Every key took writes again after, s |
|---|---|---|
| 0 | 2 to 4 | 3.7 to 5.0, in nine faults |
| 8 | 10 to 13 | 4.2 to 5.7, in eight |
| 16 | 16 to 18 | 4.1 to 9.9, in seven |
| 40 | 33 to 34 | 18; 28; over 60 |

## Cause

In the longest, the node needed 12 s to notice, since it counts rounds of gossip that ran and were answered. It then gave up the lead of two groups, **and won both back** in the elections that followed. The others led only 11 s after it had noticed.
It can ask both peers for a vote, while they can ask only each other. Being unfit kept it from being handed the lead, but not from standing.

The rest was starvation. The two sound nodes kept losing their own leader.

## Fix

A replica that knows that it cannot be dialled asks for no pre-vote until the group has had no leader for 10 s (`Precedence`). Not standing is always safe.
It must stand in the end, since its log may be the only one that can win.

Our first form asked, at each pre-vote, whether it could be dialled just then. Its test failed once in two runs. We suspect that verdict, which lapses for a round whenever both peers are silent.

## What is left

With the fix, nine faults without busy loops took 3.8 to 5.2 s. Beside 40 loops, four took 5, 6, 26 and again over 60 s, so we have shown no gain there.
In the longest, the node won no new term. But its first two hand-overs failed, the others had the lead only 22 s after it had noticed, and they then kept losing it.

## Cost

If such a replica is the only one that can win, its election comes up to 10 s later.

## Tests

`UnfitLeaderTest.aReplicaThatCannotBeDialledIsNotElectedWhileTheOthersAreSlowToAgree`, and `PrecedenceTest`.
