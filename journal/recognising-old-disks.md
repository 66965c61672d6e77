# Recognising a disk that has forgotten

The design below lost writes, and was replaced: see [a-voter-is-one-start.md](a-voter-is-one-start.md). Its argument for entering
through a leader, and its rule on damage, still hold.

## The problem

In an early test a peer was wiped and restarted. It voted at once for a replica that lacked an acknowledged write, and the
write was lost. G9 forbids that for empty, damaged and older disks, with no operator's help. Three more demands pull against
it: a first start has the same command line as a start after a wipe; all nodes may restart at once; and two of three must
carry on when the third is gone for good.

## Making the replica safe again

**A new identity for each disk** was the plan: the new disk joins as a learner, and the old identity is removed. Raft's own proof
covers it. But the founders must first agree on their identities, every wipe becomes two changes of membership that
compete with placement's, and a cluster whose folders were all copied elsewhere would have no member left.

**Ask a majority of the others for their logs**, and vote for nothing shorter. This is unsafe with five voters. The leader may
hold a forgotten acknowledgement and not be among those asked, and a candidate may hold a forgotten vote.

**Have a leader commit a new entry while the replica is silent.** This is what we chose. The entry comes after all that the
replica can have acknowledged. A candidate with one of its forgotten votes stood before the entry existed, so the majority that
has the entry refuses it. The replica keeps its name, and an old log is still a valid one to catch up from.

It needs a leader, so there is a second way: every other voter answers twice, and none leads. We found that founding a group is
just this case with empty logs, so there is no bootstrap flag to get wrong.

## Noticing

Peers remember each replica's boot count, term and committed index. Three details went wrong on paper first.

- If the count rose at each start, an old disk that restarted a few times alone would look new. It rises only on admission.
- If peers stored the count before the replica did, a crash between the two would condemn a good disk, and a power cut
  could condemn them all. So the replica asks, stores, and only then announces.
- The end of the log can move back when a new leader overwrites it. The mark uses what is both committed and durable.

Peers' memory cannot be enough. Let A and B commit a write while C is cut off. Then A dies and B is rolled back. To B and C that
looks exactly like an ordinary restart with no such write. Waiting for A at every restart is safe, but then one dead machine and
one restart stop the group for good.

So the disk bears witness too. The ledger holds its own inode number and time of birth, and no tool that copies files keeps both.
A replica that finds itself on a copy waits for a leader or for everyone, while an ordinary restart needs only a majority.
`BadDiskTest` plays out the story above. What remains open is a rollback below the file system together with the loss of every
witness, which is two faults in a group that is built for one.

## The last quarter of a second

Marks travel four times a second, so a disk that lost only its last moments, as one with a lying `fsync` does, passed as sound.
Then it could elect the third replica without the write, even though the leader had been up and had answered its inquiry.

| Option | Why, or why not |
|---|---|
| A mark in every acknowledgement | Only the leader would hear it, and would not store it. It adds nothing to the leader's own commit index. |
| Treat every restart as unproven | One dead machine and one restart would stop the group. |
| Never vote for a log shorter than the longest heard of | Stops the group for good if that log's tail is uncommitted and its owner dies. |
| **Never vote for a log that lacks an index heard to be committed** | Free, since no such candidate can win among honest disks. Peers' answers already carried the index. |
| **Prefer the longest log heard of, for 2 s** | Covers a restart of all, after which nobody knows the commit index. It costs at most those 2 s. |

A lost vote is covered in the same way: every starting replica now forfeits the terms that it hears of, for one more synced write.
`AdmissionTest` has a story for each of the three. They play Raft by hand; no test rolls back a real disk by so little.

## A founder that was alone

A second reading of JRaft found a way round all of this. We keep a replica out by holding back its messages, and a sole voter needs none.
A group may be founded by one node and grow later. If that node was then damaged, wiped, or restored from its early days, it elected itself
beside the real leader, with an empty or old state. `LoneFounderTest` failed in all three ways.

After damage the ledger still names the peers, so the replica now starts with no voters at all. In the other two cases nothing on the disk
can tell, so it listens for a second before it opens its files. That is the one place where G9 rests on time, and on being reachable.
The alternative was a flag for the first start of a group of one, which would not have covered the backup. A replica that catches up from
the start of such a log passes entries that make it the only voter, so its election timer is held meanwhile; no test reaches that.

## Damage

A damaged replica must be thrown away, but an exception is poor evidence of damage. A full disk, too few file descriptors or
a bug in `apply` would strike all three replicas at once, and three self-repairs would erase the group. So a replica discards
its files only after that same proof that a majority is committing without it. Two of three can never both get it.

With two disks of three lost, the survivor could lead the others, and usually has everything. It cannot know that it does, so the
group stays down rather than serve an older value.
