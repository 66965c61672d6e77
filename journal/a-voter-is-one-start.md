# A voter is one start of one node

## The problem

Admission as first built ([recognising-old-disks.md](recognising-old-disks.md)) held through crashes, pauses and cuts. Three things
that operators do broke it, each reproduced on real processes.

| Action | Lost | The conclusion that was wrong |
|---|---|---|
| A paused node is replaced under its name, and wakes later | 30 of 30 writes | That a check at the start is enough. A woken process never starts again. |
| A volume is rolled back while the other copy is down | 12 to 20 of 20 | That the same inode means the same disk, and that the rest was "two faults". Two disks of three had kept their data. |
| A lone founder returns wiped, and is cut off for 8 s | 30 of 30 | That a second of silence means that nobody is there. |

The old entry had the right observation: from inside the group, a rollback beside a dead peer looks exactly like a restart beside
a dead peer. It then looked for a sign on the disk. There is none, so the answer has to come from outside.

## What names a voter

| Option | Why, or why not |
|---|---|
| A random id of the folder, in Raft's configuration, as Kafka has | This was the plan. It covers an empty folder, but a copy or a rollback has the same id, so boots must be checked on every message anyway. Once they are, an empty folder is only a rollback to nothing. The id would have added an agreement among founders, changes of membership that race with placement's, and a rewrite of every configuration in old logs and snapshots. |
| The boot itself in the configuration | Raft's own proof would cover everything while a majority is up. But after a restart of two, nobody is left to commit the change. |
| A boot count | Two copies of a folder both count to n + 1. |
| **A boot number that rises by a random step, in a roster beside the log** | Chosen. It orders starts and tells twins apart. It travels with every append, so whoever has the leader's admitting entry has the boot: the swap is as committed as that entry. |

None of the first three was built. We kept JRaft. The new rules need four things of it: to hold messages back, to raise a term, to
refuse a vote for oneself, and its own election priority of zero.

## Without a leader

Storing the boot on a majority is not enough, since that majority includes the replica itself: a twin and the third voter are
another one, and the two need never exchange a message. Only someone outside can choose between them. So the boot number doubles as
a term, and the witnesses promise to refuse lower ones. The size of the step does two jobs. The old pair cannot reach that term by
elections, and a vote that the disk has forgotten cannot be in it.

The first version of this had four holes, found on paper and in Spin.

| Hole | Cure |
|---|---|
| Terms are contagious. The fenced side hears the high term once, elects in the next, and the witnesses accept it. One twin and one ordinary restart lose a write so. | A replica that meets a leap which it did not answer applies again. The alternative, telling the witnesses of each change of members, cured only the variant with an old configuration. |
| Peers' terms were raised before the witnesses had agreed, so a claim that failed still lifted them over the fence. | The promise comes first. A claimant can now die between the two, so a refused leader is told the term and applies again. |
| A rolled-back founder that answered a peer's claim could later elect itself under its old voters. | A claim passes its floor on to those who answer it. |
| A start on an unmounted volume, with a peer dead, made the real disk look outdated for good. | No boot is shown to a leader that cannot commit without it. |

A claim may give up entries that an absent voter applied and nobody was told of. Raft has no way to take those back, so that voter
builds its machine again. The model still loses a write if a twin runs while a second disk of three is rolled back.

## What only running it showed

- We stopped a sole voter by refusing to store its vote, and thought that this could replace holding its timer. But JRaft raises the
  term before it stores the vote. A wiped founder went up by several terms a second, and deposed each leader that came to fill its log.
  `LoneFounderTest` passed once and then hung.
- A woken predecessor applied again as soon as its successor restarted. The two raced group by group, took a name from each
  other three times in 4 s, and ended with some groups each. Now the earlier boot yields, and waits 10 s after the other has gone. Never
  applying again was the alternative, which would need a restart after each twin started by mistake.
- We first treated a voter with such entries as damaged. A damaged replica answers nobody, and discards its files only once a majority
  commits without it. The seeded test deadlocked one run in eight, with every node up, because a peer needed its word to get in. Letting it
  answer cured that, and then a woken pair that had both elected and applied deadlocked against the one true disk. Rebuilding only the machine keeps the
  disk intact, and needs nobody. Two of three whose *snapshots* have such entries still need an operator.
- Founders deposed each other for up to four rounds of 1.6 s, each claiming on a roll call from before the witnesses had answered. A claimant
  now calls the roll again, and gives admitted peers a second to elect.
- The controllers at first asked no witness, since storage vouches for each of their leaders. That was safe, but two of them elected from a
  rolled-back log, overwrote the third, and waited for an operator. Cache servers now remind them of their log's position. That failed the same
  scenario once it killed every cache server too. So controllers that were elected with a voter away
  rebuild themselves when it returns. That took 35 s on an overloaded machine, and still overwrote a sound disk, so storage nodes now keep
  the position in a file too. The rebuild remains for PostgreSQL, and for a rollback shorter than that file's lag.

## Cost

The marks, the inode, the listening second and the preference for the longest log are gone. Still, admission grew from 990 lines to
about 1,600: the witnesses, the rival processes, moving addresses, the old format and the messages for operators are all new. Every
Raft message is some 20 bytes longer for each member; we did not measure that. Terms have ten digits or more.

We still stop when two disks of three are known to be lost, although the witnesses might clear the third. They can forget their last
moments too, and a known loss is the wrong time to rely on that.
