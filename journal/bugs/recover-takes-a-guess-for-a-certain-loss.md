# `recover` took a guess for a certain loss

Two earlier entries named it as left over, and a study of 0.3.2 listed it.

## How it showed

`recover --yes` gave keys up without `--without-missing` in two cases that it held for certain. Neither is.

| Evidence | Why it proves nothing |
|---|---|
| A group is blank on three nodes, and every known node reports | A blank group does not say which positions it had. In a cluster that has grown, other groups may be wholly down and so unknown. The test lost half of all keys that way |
| A tablet was last sent to a group that answers and lacks it | That group may have gone back in time, after it had passed the tablet on to nodes that are down |

Consent also covered doubts that arose after it. A node that came up with a missing group's files changed nothing until that group had a leader.

## Fix

Emptied controllers cannot know which nodes there were, so no report makes a loss certain. Both rules are deleted. Positions are given up only with `--without-missing`, which is the operator's statement that the disks are gone.
The refusal says how many nodes report, which an operator can check. Consent holds only for the doubts that stood when it was given, and that count is part of them, so any node's first report ends it.
For the same reason, every rebuilt directory now skips a thousand group ids, and not only one that gave something up.

Keeping the list of nodes in storage was the other option. A group that went back has an old list, so it would still be a guess.

## Cost

A real loss needs the flag, and 25 s of waiting with it.

## Tests

`LostDisksStoriesTest`: `nodesThatAreOnlyDownAreNotGivenUpBesideAGroupThatHasLostAllItsDisks`, `aWordLapsesWhenAnotherNodeReports` and `aTabletWhoseArrivalIsLost...` fail without the fix.
