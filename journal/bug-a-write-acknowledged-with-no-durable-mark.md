# A write was acknowledged with no durable mark

## How it showed

[witnesses-for-storage.md](witnesses-for-storage.md) recorded the gap, and a model that tested bad disks showed it. With one storage node and the controller down, a revocation was acknowledged.
Everything was then killed, and one of the two disks that had it went back to a copy. The old value was served, also after the other disk had returned.

## Cause

`AcknowledgementGate` gave up on controllers that were silent for 500 ms, and acknowledged an entry that only two disks and some live processes knew of.

## Fix

The gate waits for the missing voter or for the controllers, however long that takes. After 3 s the leader's health says so.

There is no third place for the mark: with three storage nodes and one down, the only other disks are the two that have the entry, and cache servers have none.

## Tests

`WitnessStoriesTest.withAVoterAndTheControllersDownNothingIsAcknowledgedAndHealthSaysWhy`, and `aVoterThatComesBackLetsWritesGoOnWithNoController`.
They replace a test that required the old behaviour. On real processes the write is no longer acknowledged.

## Cost

With all controllers and one voter down, that group takes no writes. If a machine with both a storage node and placement's leader dies, writes wait for placement's election, where they waited 500 ms.
With all controllers down, a slow voter sets the pace of its group's writes.

## What is left

The gate does not hold reads. So a write that is committed on two disks but never acknowledged can be read, and then lost by the same three faults.
Holding every read behind the gate would end all of that group's misses in such an outage, for the sake of the few writes that entered its log.
Holding only the reads of those keys means that a read waits for a commit, which C5 exists to avoid. It would also miss the entries of an earlier leader.
`aValueThatWasReadWithAVoterAndTheControllersDownIsOnRecord` is marked as expected to fail.
