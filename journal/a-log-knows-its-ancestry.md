# A log knows its ancestry

**Outdated in part.** A node that remembers the later writes now [stops the group](a-replica-as-its-groups-witness.md), also if the controllers return or the snapshot held memory.

## The problem

Every machine is put back to a snapshot, and nobody runs `relabel`, since the cluster simply works. Later, disks of the abandoned time return.
The witnesses asked only whether a log *reaches* the acknowledged position, by term and index. An abandoned log does if its term is higher, and [only the wall clock](a-new-id-for-a-new-history.md) made it lower.

## Options

| Option | Why, or why not |
|---|---|
| A random id for each start, with its ancestors, in the roster and in every message | Rosters merge at the first message, which destroys the evidence. Step 2 of "Lost disks" deletes them. And 0.3.2 could not read the messages |
| A hash chain over the entries, kept by the witnesses | It alone tells two histories of one term apart. But it changes the log, every answer of storage and the controllers' state. Not built |
| Each log's terms in a file beside it | A replica that is refilled from a snapshot would not have them |
| **Each log's terms in its snapshot, and each replica judges only itself** | Chosen. No message changes |

## The rule

A group that resumes without a leader already leaps to a random term, and a group whose disks went back must resume so. That term is the random id of a history.
A log's *ancestry* is its eras: the first and last entry between two leaps. It grows by one era for each such resumption, and is never cut.
A snapshot keeps its part as an extra protobuf field in JRaft's metadata, which 0.3.2 copies and ignores.

1. A replica whose log reaches the acknowledged position, and does not contain it, stays out and says why. Each replica gets in by its own claim, so nobody needs a peer's ancestry.
   A good peer may take the abandoned log for its floor. It then elects nobody, which is safe.
2. A group whose voters all answer goes on after 15 s without the controllers. A replica now waits for them if a peer's log ends in a term that its own leapt over.
3. No replica gets in through a leader whose term its log is past. Such a log would reach any floor without having it.

Two histories have a term in common with odds of about one in 10^9 for each election.

**The clock's term stays, and safety no longer needs it.** The tests pass with it removed. With a right clock, one abandoned disk is merely outdated, and catches up.
Without it, that disk's higher boot numbers would make the good disks look outdated, and the group would need an operator. It also covers snapshots that 0.3.2 took, whose earlier terms nobody knows.

## What no rule can see

**The controllers' disks return too.** Take two runs. In the first, the cluster is stopped, and started again with one storage node down.
In the second it is stopped at the same moment, put back to a snapshot, written to, and stopped. It then starts on the disks that it had at that moment, with the same node down.
Every running process has the same disk and hears the same messages in both, so it acts alike. The first must serve, since one node may be down. So the second serves too, without the writes in between.
The only safe side is never to resume with a node missing, and the same two runs with all disks returned defeat even that. So it is an assumption.

If that third node does answer, or a cache server remembers, there is evidence, and we do not use it. The witnesses keep the higher of two positions, and the leader overwrites the lower log, so the clock's term still decides there.
What they store is the same as after a leader that wrote entries in a term of its own and died before any was acknowledged, which must heal by itself. To tell the two apart, the witnesses would have to keep every term that they have promised.

**A snapshot with the machines' memory.** The processes go on in their old term, so both histories have entries at the same positions. Only the hash chain would see that. The wall clock never did.

## Tests

`ancestry.pml` has no clock, and fails without rule 1, without rule 2, and when the witnesses return too.
`AdmissionTest` runs the shipped admission in simulated time with the clock set back an hour. Its story of that was expected to fail, and now passes. `PlantedAncestryTest` removes each of the three rules, and the clock.
`AncestryTest` shows on real files that the ancestry outlasts a cut of the log and the refill of a replica.

On real processes we ran the script that had found the problem, and a copy of it whose nodes' clocks were an hour behind from the rollback on, once each. With the clock behind, 24 of 24 revocations read as granted before the change.
After it, both returning disks said that they were abandoned, and no read was answered. Once they were emptied and step 2 was taken, all 24 read as revoked. With a right clock the group waited too.
