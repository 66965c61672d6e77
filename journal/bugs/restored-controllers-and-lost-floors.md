# Restored controllers went unnoticed while every floor was lost

## How it showed

[storage-vouches-for-controllers.md](../storage-vouches-for-controllers.md) recorded it. Nobody has shown it on real processes. Only a node that was started for fault testing can lose a floor.

## Cause

A tablet without a floor answered that it had seen no token. Controllers from an older copy then passed for current, and could issue tokens that records already had.

## Fix

Such a tablet answers with the highest token of its records and tombstones, so controllers that are older than any write halt.
A forgotten owner that never wrote leaves no trace. So a controller gives out a floor only once it has led for a lease term and 600 ms, and the tablet takes no guard until then.

Our first version read those records anew for each question. A model that tested the fix saw that a few million keys take longer than the 2 s that a caller waits, so no leader would ever be vouched for.
`FloorlessTokens` reads them once, aside.

## Tests

`StorageStoriesTest.aTabletThatHasLostItsFloorStillShowsRestoredControllersTheTokensOfItsRecords` and `WitnessTest.restoredControllersGiveNoFloorWhileAForgottenOwnerMayStillServe`, and `FloorlessTokensTest`.

## Cost

A new leader waits until the keys of the tablets without a floor have been read once. A floor that is lost just after an election comes back up to 2.6 s later.

## A group that is silent as well

A group that was silent to the leader (I7) could fetch a floor before its records had been looked at, and the floor then hid their tokens.
Adding lost floors to `witness.pml` showed that as a stale hit (`BUG_FLOOR_IN_DOUBT`), and one more: a forgotten owner serves on storage's word for 540 ms after the guards are lost,
which a leader that has waited long for that group did not outwait (`BUG_FLOOR_OUTWAITS_ONLY_TERMS`).

A leader now gives a floor only once every group has answered it, and 600 ms after the last did. So a tablet without a floor waits while another group has been silent since the election.
`SilentGroupTest.aSilentTabletGetsAFloorOnlyOnceItHasAnsweredAndThenHaltsNobody` and `WitnessTest.controllersThatHaveLongWaitedForStorageGiveNoFloorUntilItsLastWordHasRunOut` show the two.
