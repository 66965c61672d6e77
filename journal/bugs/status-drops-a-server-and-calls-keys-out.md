# `status` dropped a dead server, and called working keys out

## How it showed

Models that tested real clusters saw both ([what-status-can-know.md](../what-status-can-know.md)). Three seconds after a cache server died, `status` of a remote cluster no longer listed it, and named no problem.
With only the controllers cut from storage, it said that every group's keys were out, while nothing failed.

## Cause

The list of servers is the list of leases. A group counted as leaderless whenever no leader's report came in.

## Fix

Each controller reads expiries off its log and keeps them for an hour. A new admin request lists them, since the status message cannot grow without ending rolling upgrades.
A line in the controllers' health would have needed no request, but would keep a healthy node complaining for an hour after a server was removed by force.

A group of which no member reports is now said to be down or cut off. The alert stays one, since on an idle cluster nothing else would page.

## Tests

`ExpiredServersTest`, and `StorageStoriesTest.groupsThatAreOnlyCutOffFromTheControllersAreNotCalledOut`.

## After a snapshot

A controller that started from a snapshot knew no expiry from before it. A snapshot now keeps them, with the time by the wall clock, in [its second file](a-new-leader-forgets-a-bar.md) (`aSnapshotKeepsItListedForTheRestOfItsHour`).
A controller that replays its log still counts the hour from then.
