# After a third of the servers died, queries went on failing

`bin/simulate overloads` showed it. This is fixed in part.

## How it showed

Three of nine servers died at 70% load, with values of 20 KB. In seconds 15 to 20, 6% of the queries still failed.

## Cause

Every one of those failures named the same server. It had 14 of the 72 ranges, and three others had 11. A dead server's range went to its backup unless that was 20% above the emptiest, and six servers have almost nothing to spare at this load.

## Fix

A backup inherits only up to 5% above an even share. Each server then has 12 ranges (`TakeoverTest.noSurvivorGetsMoreThanItsShareOfADeadOwnersRanges`).

## Cost

Some more ranges go to a server that has not been reading them.

## Tests and what is left

Seed 1 then answered everything from second 15, and we took the bug for fixed. But seed 2 still lost 0.9%, and seed 1 missed again beside unrelated changes. We did not trace those.
`OverloadTrialTest.allQueriesAreAnsweredAgainAfterAThirdWasKilled` now asks it of six seeds, and is still expected to fail. Real processes were not measured again.
