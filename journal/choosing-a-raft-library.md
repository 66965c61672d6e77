# Which Raft library, and how much of it

## The problem

Storage and the controller both need consensus with membership changes, snapshots and reads that rely on no clock.
Raft is not our idea, and a new implementation would have had none of the years of use that find its bugs.

## Early measurements

Throw-away programs: three processes on one shared 32-core machine, fsync on, a RocksDB state machine, 20 KB writes.
Identical runs differed by 30% or more.

| | SOFAJRaft 1.4.1 | Ratis 3.3.0 | MicroRaft 0.9 |
|---|---|---|---|
| A single write, median / p99 | 2.0 / 3.0 ms | 2.0 / 4 ms | 1.3 / 2.4 ms |
| Peak writes a second | 3,000 to 5,300 | 3,850 to 4,600 | 4,200 |
| From killing the leader to the next write | 1.1 s | 0.9 s | 2.1 s |
| Stale answers from a leader that had been paused | none in 24 | all 12, in its linearizable mode | not tried |
| A learner votes after promotion | yes | not in 3 tries | not tried |

Speed did not separate them. Ratis failed two tests of correctness and MicroRaft is little maintained, which left JRaft.
Both JRaft and Ratis showed two traps, which are now tests of our interface: a submission that fails with "not leader"
can still commit (`ReplicationTest`), and a wiped peer votes at once and so loses an acknowledged write (`BadDiskTest`).

## What we kept of it

The core: elections, replication, commitment, joint consensus and ReadIndex. Everything that touches a socket or a file goes
through its extension points to code of ours. [checking-jraft.md](checking-jraft.md) has the reason for each.

**The interface is typed and runs on the user's loop.** The other choice was bytes and JRaft's apply thread, which saves one
hand-off for each batch. But the controller would then have needed locks, and the simulation could not have run the same
classes. With types, a leader also applies the object that it submitted, without decoding it.

**A peer is only a name to JRaft.** Its peer ids are addresses and are stored in the log, so a node that came back on another
port would have been a stranger. We give it `name:1`, and keep addresses in the ledger.

**One call adds a member.** The plan was three: add a learner, wait, promote. Every user would have written the same loop, and
JRaft's standing learners turned out to have a flaw. Its `changePeers` already feeds a new peer without counting it. The price
is that no other change or handover can start during the copy.

## Faster failover

JRaft checks for a silent leader once per timeout, so it notices after one to two timeouts, and it ignores a closed connection.
Lowering the timeout for good would have deposed leaders on a busy machine. Forcing an election on a closed connection skips the
pre-vote, so one flaky link would depose a healthy leader. Instead a suspicious follower shortens its own timeout for a while,
and the pre-vote still protects a leader that others can hear.

We first kept the random spread of elections at 200 ms, and JRaft's rule that a leader steps down after 0.9 s without a
majority. A rolling restart at a load average of 200 showed both to be wrong: the leader stepped down for a follower that
was only slow, and the two then split the vote four terms running, for nearly four seconds. The spread now doubles with
each failed term, and a leader waits 2 s.
