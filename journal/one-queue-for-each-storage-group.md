# One queue for each storage group

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: held stories for each rule (`FlowControlTest`), and the simulation.

## The problem

A miss passed four rules in the server, each added for one symptom.

| Rule | What went wrong |
|---|---|
| A gate that closed for 500 ms after any read was shed | It was the whole server's. One slow group, one greedy client or a dead neighbour shed everybody's misses, and it stayed closed after its cause had gone |
| Budgets of 128 and 32 reads for each loop | All groups shared them, in the order of arrival. A read gave up its place after 100 ms so that a dead group would not block the others, which made them no bound on slow storage |
| A watch that refused misses after 500 ms without an answer | With a leader's messages delayed by 600 ms, it refused reads just before their answers came. 10 to 13% still failed after 30 s |
| A spacing that a busy loop asked of its clients | It could not act at the target's rate for each link |

A waiting miss was also counted as 64 bytes, and its objects add up to about 500.

## What we chose

`StorageQueues` has a window and a queue for each group, and a second pair for reads as a backup. Links take turns.

| Question | Options | Choice |
|---|---|---|
| When to shed | Only at the deadline: the queue then stands at the timeout, and queries of several keys are served in part. CoDel's control law: it drops a few packets a second and trusts every sender to react. By the age of the queue's head, on arrival: the queue shuts until it has drained, and oscillates | When a read's turn comes, if it has waited 100 ms or cannot meet its deadline |
| Whose wait counts | The group's, or the link's | The link's. A light client's reads never wait long, so they are never shed |
| First attempts | We meant to treat all reads alike. But a client cannot know that a query will miss, so it sends each once outside its window. At four times capacity those would take most turns, for queries that never finish | Refused on arrival once the link's queue is 20 ms old |
| Reads as a backup | We first let them share the owner's window, and an existing test showed four times the values sent to slow storage | Their own window of 32 |

## Silent or slow

An owner that is cut off from storage still answers pings, so its clients go to the backup only if it refuses. That need remains.

| Option | Judgement |
|---|---|
| The client asks the backup too after 500 ms | Clients of the last release would not, and it doubles the reads of storage that is merely slow |
| The owner asks the backup itself | A second path for reads between servers |
| The store reports whether any member answers its probes | Exact, but only for one of the two stores |
| **Wait for twice as long as the group's last answer took, or 500 ms** | Built |

So when a link turns slow, the first round of reads is sent to the backup, which waits for 2 s. From the first answer on, nothing is refused. The next quick answer restores the limit.
The queue's limit grows by the same figure, since a read may have to wait one round for the window.
