# A controller that was cut from storage kept the lead

## How it showed

A model that tested PostgreSQL cut the leading controller from the database, and restarted that. Writes were refused for as long as it watched, with every health at 200.

## Cause

A leader gave way for want of storage only before storage had first vouched for it.

## Fix

It gives way after about 9 s without an answer, if most owners report that storage answers them. Its health notes the silence in any case.
Giving way regardless would pass the lead round for as long as storage is down, and a leader that is not vouched for can revive no lapsed lease.
Idle servers had nothing to report, so the audit of guards now counts as a request.

## Tests

`TakeoverTest.aLeaderThatAloneIsCutOffFromStorageGivesWay` and `aLeaderStaysWhileStorageAnswersNobody`.

## A restart within those seconds

The servers then report trouble too, since they wait for this leader's ruling. They say so by `AwaitsAdmission`, and the leader gives way on that.
