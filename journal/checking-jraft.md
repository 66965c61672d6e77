# What JRaft really does

We read the sources of jraft-core 1.4.1 for each thing that we assume of it. These findings come from reading unless they say
otherwise. The last column is where our code deals with it.

## As we assumed

| Assumption | Where it holds |
|---|---|
| A follower acknowledges only after `LogStorage.appendEntries` returns. A repeated append still queues behind the first one's write. | `FollowerStableClosure`, `LogManagerImpl` |
| The leader counts itself only after its own write. Two followers can commit without it, so a machine may be ahead of its own log. | `LeaderStableClosure` |
| A vote is stored before it is asked for or granted, and is judged against the flushed log. | `electSelf`, `handleRequestVoteRequest` |
| ReadIndex sends fresh heartbeats, waits for the apply, and is refused until an entry of the term has committed. | `readLeader`, `ReadOnlyServiceImpl` |
| A task that names a term is never appended in another. | `executeApplyingTasks` |
| `EBUSY` is only ever given to a task that is not in the log. | `apply`, `executeApplyingTasks` |
| Answers to appends may arrive in any order. Requests may not. | `Replicator.onRpcReturned` |

## Not as we assumed

| Finding | What it would have cost | Ours |
|---|---|---|
| `EPERM` means both "never taken" and "in the log when the leader fell". | A refused write that is applied | `LeaderTerm`: only `EBUSY` is a refusal |
| When a handover times out, `onLeaderStart` fires again at once, with entries still unapplied. | A controller deciding on old state | `LeaderTerm` leads only after a marker of its own |
| `readIndex` on a follower is forwarded, and succeeds. | A barrier that proves no leadership | `Gate` never sends it |
| ReadIndex keeps one response field for all followers, and sets it outside its lock. | With five voters, one "yes" counted twice | `Gate` delivers those answers on one thread |
| `syncMeta` is off by default, and the file has no checksum. | A second vote after a loss of power | `VoteFile` |
| If storing a new term fails, `stepDown` logs it and carries on. | Acknowledging in a term that is then forgotten | `Gate` lets no answer out |
| Nothing notices an empty or older disk. | Lost commits (reproduced) | `Admission` |
| Heartbeats and ReadIndex never touch the disk. | A leader with a hung disk renews leases for ever | `Vitals` |
| Any error leaves the node dead until it is made anew. | An operator's help after a full disk | `Supervisor` |
| If its storage fails to open, it cannot be shut down cleanly. | Leaked threads, or a hang | `OpenStorage` |
| A node that starts as a learner has no election timer, and promotion does not start one. | No leader, if it has the longest log | `Changes` uses no standing learners |
| Its copier closes files quietly, so a failed last write is lost, and checks no sizes. It never releases the snapshot that it loads. | A short file taken for whole; disk never freed | `Download`, `Shelf` |
| Its copier asks for 128 KB at a time, one request after another, and rewrites its manifest after each file. It throws away a failed copy. | 520 MB in 20 s (an early measurement) | `Download` |
| The install call times out after five minutes, and takes the copy's source away with it. | A large group could never be copied | no timeout; it fails with its connection |
| Snapshots go by time, and the log is cut back whoever still needs it. | An unbounded log; a copy that never catches up | `SnapshotPolicy` |
| Every snapshot cuts the log, and a restart reads every entry after the latest one, even those that the machine has. | A restart as slow as the log is long | `SnapshotPolicy` reports most snapshots to it as failed, which changes none of its state |
| A node whose configuration has one voter elects itself, even while it starts, with no message that `Gate` could hold back. | Two leaders (reproduced) | `VoteFile` refuses the vote, and `ElectionPacer` holds later tries |
| ReadIndex always counts the leader, and asks nobody if the newest configuration has one voter, even another one. | A barrier passed by a leader that is removing itself, after its successor has committed (reproduced) | A leader hands over instead; `LeaderTerm` does not lead outside the configuration |
| A pre-vote from a candidate that the voter's own log does not name is ignored. | No leader, where an empty log must vote | `Gate` answers it while below the floor |
| A follower asked to cut back entries that it has applied logs an error and goes on. After a restart it cuts them. | A machine that silently differs | `ForkCheck` |
| A follower calls an entry before its snapshot a mismatch, and a leader only steps back. | A follower with a newer snapshot than its new leader's never catches up in an idle group (reproduced) | `Appends` drops what the snapshot has |
| To learn an entry's term it reads the whole entry from storage, for each append, heartbeat and ReadIndex. | Reading up to 16 MiB for a heartbeat | `LogAdapter` keeps the newest entries |
| Memory for entries is unbounded by default, and the queues count entries. | Running out of heap behind a slow disk | 64 MiB pending on a leader, 192 MiB on a follower |
| It dials peers synchronously while holding its lock. | A dead peer stalls the group | `PeerClient` calls every peer connected |
| It takes over SIGUSR2, which the JVM uses to sample threads. | Profiling writes dump files | `NoSignals` |
| Its timer wheels tick every millisecond. | CPU and wake-ups when idle | `TimerFactory` |

## The leader's lease and the gate on acknowledgements

These came later, and were read against the same release by a model that had not written them.

| Assumption | Where we looked | Result |
|---|---|---|
| A leader that has applied an entry has it on its own disk (G11) | `BallotBox.commitAt`, `NodeImpl.LeaderStableClosure` | **Wrong**, as the first table already said: two followers commit without it. While a leader's disk lagged, the gate passed entries that were on two disks, and did not ask the controllers. `VoterProgress` now hears from `LogAdapter` too. Tested. |
| The members that a replica shows are all its voters | Our `Changes.refresh` | **Wrong.** It leaves out a voter whose address is unknown, so the gate did not wait for that one. The gate now goes by names. |
| A successful answer to an append means that the entries are on the follower's disk | `NodeImpl.handleAppendEntriesRequest`, `Replicator.sendEmptyEntries` | An append with no entries is answered from memory. It holds all the same, since such an append names only what was acknowledged already, or what is older than the replicator. The gate watches newer entries. |
| A follower that acknowledges has voted in no later term (G14) | `FollowerStableClosure.run` | Holds: it compares terms again after the write. A heartbeat's term is checked under the node's lock. |
| No candidate wins without a vote that passes `Gate` | `NodeImpl.electSelf`, `handleTimeoutNowRequest`, `handleRequestVoteResponse` | Holds, for a hand-over too, which skips only the pre-vote. The exception is a sole voter, which has no predecessor with a lease. |
| `handleReadIndexRequest` may be called directly | `NodeImpl.readLeader` | Holds. It does not wait for the apply, and our barrier does not need that. It asks all voters, since `maxReadIndexLag` is off. |
| An append's bytes stay as they are until it is sent | `Replicator.sendEntries` | Only until its callback runs, even with a timeout: the buffer is then reused, and entries carry no checksum on the wire. It holds because `CallLink` drops a waiting request before it fails it, and encodes a sent one at once. **A transport that encoded later would corrupt logs.** |
| A checkpoint never overlaps a restore or a close | `SnapshotExecutorImpl.doSnapshot`, `registerDownloadingSnapshot`, `join` | Holds. `RocksEngine.checkpoint` takes no lock, and rests on this. |
| A snapshot that is reported as failed changes nothing | `SnapshotExecutorImpl.onSnapshotSaveDone` | Holds for any code but `EIO`. |
| Changing a peer's priority leaves it the same voter | `PeerId.equals` | Holds. |

## Left as they are

- `electSelf` raises its term, and stores it only after letting go of its lock. An append of that term can be acknowledged in between.
  A crash there forgets the term, which G9 allows of any disk.
- An install that is sent again while its first copy is being loaded throws in `SnapshotExecutorImpl.installSnapshot`. The replica then opens
  its files again, and has the snapshot.
- A follower with a diverged log is walked back one entry a round trip. A leader has at most 4,096 entries pending.
- During a change of members, ReadIndex counts only the new voters, and a node whose new configuration has one voter trusts its
  whole log. We change one voter at a time, so every old majority overlaps every new one, and both are safe while the leader is
  among the new voters. We first overlooked that condition.
- Its protobuf code was generated before a fix for a denial of service. Only storage nodes and controllers may speak the
  protocol, and `Packet` admits nine kinds of message. It also [refuses one that repeats a field](bugs/jrafts-parser-takes-quadratic-memory.md).
