# A replica as its group's witness

## The problem

Every machine is put back to a snapshot, nobody runs `relabel`, and a grant is revoked. Later the controllers and two storage nodes start on their disks of the abandoned time.
[Ancestry](a-log-knows-its-ancestry.md) compares a log with the witnesses, and here the witnesses are from the abandoned time too. The group resumes in a higher term.
When the third node came back with the revocation, Raft overwrote it. That was the last evidence.

## Options

| Option | Why, or why not |
|---|---|
| Never give up an entry that is known to be committed | After one disk has gone back, a group rightly gives up committed entries that nobody was told of. That must heal by itself |
| The witnesses keep every term that they have promised, and a replica asks for its own | It changes the controllers' state and messages, and a start under a live leader would need the controllers |
| Put the position into every report between replicas | 0.3.2 could not read them |
| **Each replica stores one position that was on record, and reminds its peers of it** | Chosen |

## The rule

Leaders already tell followers how far the log is on record. A replica now stores the first such position after each leap of the term, since the leap names the history. That is one small write for each start of the whole group.

1. A replica takes nothing from a leader beyond a later leap until that leader has confirmed the entry. This alone protects its disk.
2. It reminds each peer whose log or claim is beyond such a leap. A peer that has bypassed the entry leaves, and says why. This stops the group.
3. A replica that has stood still for 30 s, by either clock, applies again. So a group that resumes from a snapshot of its memory leaps as well.

A reminder is a claim of term 0. A node of 0.3.2 takes it as "vote for no log short of this entry", which is true, so no message changes.

We first meant an objection to lapse when its reminders stopped. Then a crash of the one node that remembers would bring the revoked grant back. It now lasts until that node is seen empty, or the objected replica restarts.

The test on real processes then showed that stopping the group is not enough. Hits go on through any outage of storage, so the revoked grant was still read from the cache.
A node with an objected replica now tells the controllers each second. If a group is silent too, they halt as they do on another cluster's storage, and all leases end.

## The price

One abandoned disk that returns to a working group used to catch up, if the clocks were right. Now it stops the group, if the abandoned time had a leap and a write of its own.
That cannot be avoided. Two replicas in a high term and one with acknowledged writes that they lack is exactly the picture above, with the names of the histories exchanged.

We tried not to pay it. A model that tested this reported the stop as a regression, and b39e752f let a working group go on, with the odd disk kept out and its node unhealthy.
But the two pictures are the same. So that build also went on serving a revoked grant while a node that knew of the revocation was up and said so, and three tests had to be weakened to pass. We took it back. The stop ends as soon as an operator empties one side, and `relabel` avoids it altogether.

A step of all wall clocks by over 30 s now costs storage one resumption without a leader.

## What no rule can do

**Nobody who remembers can be reached.** [The earlier entry](a-log-knows-its-ancestry.md#what-no-rule-can-see) has the proof. Until the third node is back, the abandoned history is served, and takes writes.

**Two histories in one term, with no clock that went on.** We wanted a hash chain for this, and it is not enough.
Take a leader that has cut n entries from its log, and a replica on an old copy of its folder that ends at entry k. The copy must catch up if its entries are the leader's, and must stop the group if entry k is another.
Take two logs of n entries that first differ at some k, and the copy of one of them up to k. Their leaders must answer that copy differently, so they cannot have the same state.
There are at least 2^n such logs with the same final data, so a leader needs a bit for each entry that it has ever had. No rule with a bounded log is exact.
A chain would cover only the entries that are still in the log, which are seconds or minutes old. The clock covers any abandoned time of over 30 s, and leases assume such a clock already.

**A cache server or a non-member alone remembers.** We listed these here, wrongly. [The first now stops the group](reminders-from-outside-a-group.md), and the second is an open bug.

## Tests

`two-histories.pml` has no witnesses, and fails without each rule. `TwoHistoriesTest` runs the shipped admission under seeded rollbacks, restarts and cuts, and plants the same three bugs.
`RememberingReplicaTest` uses JRaft and real files, and `TwoHistoriesIT` real processes. No test resumes a real process twice from one image of its memory.
