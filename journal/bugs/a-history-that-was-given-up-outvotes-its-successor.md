# Disks of a history that was given up outvoted its successor

**Outdated in part.** Step 3 now rests on [a new cluster id](../a-new-id-for-a-new-history.md), and not on the wall clock. Without that id, [each log's ancestry](../a-log-knows-its-ancestry.md) keeps such disks out.

Found by a model that tested the fix for old copies, on real processes, in three runs of three. After step 3 of "Lost disks" the group went on from an old copy, and 30 revocations were acknowledged.
Then two of the lost disks were put back, or one of them and step 2 was followed. Every health check said 200, and all 30 keys read `granted`.

## Cause

A position is a term and an index, and a claim leaps from the highest term that a disk or a witness knows. Step 3 makes the witnesses forget. So the new history leapt from the old copy's term,
and could stay below the history that was given up, which had leapt at each power cut. That log then seemed to reach everything that was acknowledged, and to be the longest.
The journal's entry on old copies had named this hazard, and we believed that the lineage kept it out. It does so only while the old disks are a minority and have their ledgers.

## Options

| Option | Why, or why not |
|---|---|
| Never claim while a later lineage answers | The one good disk may be down, and step 2 deletes the lineages |
| Put the lineage in every position that witnesses keep | Needs no clock, and keeps two old disks out. But it changes three protocols and two formats, and cannot say which log is the later one at step 2 |
| A second founding leaps by 2^44 | Two recoveries from one copy land side by side, in either order. And a step 3 on copies that kept their ledgers is no founding |
| **Every claim passes a term that the wall clock gives** | Chosen. It is one line, and no message changes |

## Fix

A claim's term is at least the seconds since 1970, times 2^30. That rises by a leap a second, and a group does not restart as often. So a later history has the higher term, whatever was forgotten,
and the rules that exist do the rest: old disks wait for newer data, and step 2 picks the right log. A new group still starts low. `admission.pml` draws boot numbers in any order, so nothing that it shows rests on the clock.

The same model found that after two recoveries an old copy was refused in half of its groups. Both lineages had been drawn from one, so their numbers did not show which was later, as we had claimed.
Now the numbers show only that they are related, and the terms show the order.

## Tests

`AdmissionTest.twoDisksOfAHistoryThatWasGivenUp...` and the four after it, `PlantedTermTest`, and `given-up.pml`. `PlantedTermTest` is gone, and `PlantedAncestryTest` now plants bugs under that story.

## Cost, and what is left

Terms in logs have 19 digits after a group's first full restart.

If the clock at step 3 is behind what it was at the group's last restart, the old order can come back (`abandonedDisksDoNotOutvoteTheirSuccessorThoughTheWallClockWasSetBack`, which was expected to fail, and passes now). Nothing else is left that knows of the lost history.
A group that went through step 3 under 0.3.1 or earlier is protected from its next full restart on.

A controller's copy from before "Lost controllers" is refused until it is emptied, since that procedure empties the folder with the lineage. The manual says so now.
