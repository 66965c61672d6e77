# Restored controllers went unnoticed while every floor was lost

## How it showed

[storage-vouches-for-controllers.md](storage-vouches-for-controllers.md) recorded it. Nobody has shown it on real processes. Only a node that was started for fault testing can lose a floor.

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

## What is left

A group that is silent to the leader (I7) can fetch a floor before its records have been looked at. The Spin model has no lost floors.
