# A recovery ended a dispute, and mixed the two histories

Found by an independent test of [no deletion without proof](../no-deletion-without-proof.md), on real processes.

## How it showed

A cluster went back to a snapshot and confirmed 48 revocations. Nodes that had joined after the snapshot returned, and the cluster stopped, as it should. The controller then lost its folder.
`recover` promised to change no key, dropped 12 "outdated copies" and exited with 0. Then 33 of the 48 revoked grants were served, and nothing had been set aside.

## Cause

- `Reconciler` dropped the earlier of two copies of a tablet unasked. That is right only if that copy took no write after it went back, and nothing shows that.
- The dispute was on record only in the plan. A node kept its `_disputed` file, but told nobody, and the first plain duties removed it.

A test asserted the first of these as the wanted result.

## Fix

Both are now doubts of the recovery, so they need `--without-missing` and a question. Both together are refused even then, since the result would be a part of each history.

A stopped node says so before each report, and only a leader that has answered that can end its stop. A leader that rebuilds the directory keeps every node stopped, so the next leader hears of it too.
The message is an objection for group 0, so no format changes. `relabel` removes the file, since it is how an operator chooses a history.

| Option | Why, or why not |
|---|---|
| Only ask before a copy is dropped | With the other history's nodes down nothing overlaps, and the dispute would still lapse |
| Only let the nodes report the dispute | The two histories may first meet during the recovery |
| Commit the dispute to the new plan | The file names no groups, and `disown` needs a plan that is of one history |
| Set the dropped tablet aside | Better than deleting it, but a tablet shares its files with the rest of its group |

## Cost, and what is left

- Step 3 of "Lost disks" needs `--without-missing`, and 25 s more, if a group went back to before a move.
- So does a recovery that hears a node whose stop was out of date, such as one that was down during `disown`.
- A controller of 0.4.0 does not know the message, so a stopped node stays stopped while one leads.
- An operator who relabels the folders of both histories, and then agrees to drop the earlier copies, [could still mix them](relabelled-histories-are-mixed.md).
- The operator's word names no doubt, so it also covers one that arises between the command's last look and its word.

## Tests

`RollbackStoriesTest.theDisputeOutlastsTheControllersDisks`, with and without the newer nodes, and `OldPlanStoriesTest.aGroupThatWentBackStopsTheClusterAndKeepsItsTabletWhateverAnOperatorAgreesTo`.
`LostDisksStoriesTest` requires that nothing is dropped before the operator's word, and `StorageLossesTest` that the command asks. `consent.pml` fails without each of the three rules.
