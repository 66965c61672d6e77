# A write was acknowledged with no durable mark

## How it showed

[witnesses-for-storage.md](../witnesses-for-storage.md) recorded the gap, and a model that tested bad disks showed it. With one storage node and the controller down, a revocation was acknowledged.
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

## Reads were not held

So a write that was committed on two disks, but never acknowledged, could be read, and then lost by the same three faults. On real processes a reader saw `revoked`, and later `allowed` again.

| Option | Why, or why not |
|---|---|
| Hold every read behind the gate | It ends all of a group's misses in such an outage, which are promised to go on |
| Answer with the value from before the write | It needs a view of RocksDB for each entry, and a new leader cannot know that the write was not acknowledged |
| Hold the reads of keys that this leader has written, and all reads of a new leader until its first entry is on record | If the node that died was the leader, the new one puts nothing on record, and serves nothing |
| Log how far the record reaches | One more sync after each burst of writes |
| **Every replica notes where it has applied writes, and the leader tells its followers how far the record reaches** | Chosen |

`Unrecorded` has those positions. A read is made as before, and `HeldReplies` keeps its reply until the last write that it shows is on record. It never waits for an entry that is not applied yet, so a busy key starves nobody.
Questions about guards are not held: an owner serves only after its install was acknowledged, and hits must go on. A backup's view is confirmed only if it is on record.

We first sent the news on the leader's tick, every 50 ms. An older test then failed: it pauses the leader, kills the controllers and reads a key in the very instant of its acknowledgement. The news now leaves before the acknowledgement, one message at a time for each follower.

`WitnessStoriesTest` has four tests, for each kind of read and for the next leader. `model/on-record.pml` has the gate for writes and reads, with three planted bugs, and the storage node's `PlantedBugsTest` takes the rule out of the code.

### Cost

- A read of a key or tag that has just been written waits as long as the write does: for the last voter, or for the controllers.
- Up to two small messages and their replies for each entry, and a hash table's insert and removal for each write on each replica.
- With all controllers and a voter down, storage answers no read of the keys whose writes were under way, or have entered the log since. Neither value would be safe.
- A leader that has restarted, and can put nothing on record, answers no read for a second, until it has asked its follower. If that one has restarted too and heard no news since, the reads wait for the record.

## The fix did harm after a restart

What is on record is known only in memory. A model that read the change saw that a replica which restarts, and leads before any leader has told it anything, takes all that it has applied for unrecorded.
With the controllers and a voter down it can put nothing on record, so it answered no read of any key, though its follower knew better. The simulation showed it.
Real processes have a narrow way in, which we did not stage: a start needs a leader, the controllers or every voter (G9), so the last of the faults must come just after it.

A follower's answer to the news now says what it knows, and a leader asks every second even if it has no news. `WitnessStoriesTest.aRestartedLeaderLearnsFromItsFollowerWhichWritesItMayShow` shows it.
`on-record.pml` has the answer and restarts, with a planted bug in which a follower answers what it has applied.
