# Who remembers how far a storage group had come

## The problem

One node is down, a second is rolled back in place, and the third lags. The two that answer form a
majority that has never heard of the last writes. From inside, this is the same as one dead node and
an ordinary restart, which must recover by itself. Only somebody outside can tell them apart.

## What we chose

Every reply of a leader carries its log position. Cache servers, controllers and storage nodes keep
the highest per group, and poll placement, which commits them. A starting replica's question is
answered only after each enrolled witness has returned a receipt that was issued after the question.

- **Witnesses poll; placement does not dial them.** That is the direction that leases already need.
- **Placement keeps its own list of witnesses.** The lease table is in another Raft group, and a
  replica that has just started shows it empty. A fixed listening time would have added 6 s to
  every restart of a one-node cluster.
- **A witness counts as heard by the receipt that it returns,** not by its requests. One that can
  send but not receive would otherwise hold up every question for good.
- **Storage nodes are witnesses too,** since each step of a tablet's move acts on another group's commit.

An acknowledgement may be in flight while the question is answered. The first design sealed the mark
at the question, and let only a newly proposed entry raise it. A review on paper broke it twice: an old
term's reply passed as "below the mark", and a witness that started later was not sealed. It was never
built. A promise to refuse all earlier terms does the same job with one comparison.

## Witnesses alone were not enough

We expected marks that lag by 50 to 100 ms to leave only a theoretical hole. Then we tried it on real
processes: kill one node, copy a second's folder, write, kill every process straight after the last
acknowledgement, put the copy back, and start all but the node that had the writes.

| Writes before the crash | Lost, with witnesses alone | Lost, with the gate |
|---|---|---|
| 1 | 1, in one run | 0, in one run |
| 10 | 0 and 2 | 0 and 0 |

So `AcknowledgementGate` holds an acknowledgement until every voter has the entry, or placement has
committed its position. We considered holding only while a voter is known to be down. That misses a
voter that is merely one entry behind when everything crashes, which under load is common.

The gate has a price. With a voter down, one writer's median rose from 9–10 ms to 14–15 ms. With all
voters up, `bench storage --keys 5000 --value-bytes 2000 --round 8s` gave these over four rounds each.
The 32 cores had a load of 100 to 145 from other work, so they show a direction and no more:

| | p50 | p99 |
|---|---|---|
| Without the gate | 6.7–9.9 ms | 23–30 ms |
| With it | 8.1–26 ms | 32–67 ms |

The gate does not hold reads, and it gives up on controllers that are silent for 500 ms. Those cases rest on a live witness.
At first it did not wait for the leader's own sync either, which [left some entries on two disks](checking-jraft.md#the-leaders-lease-and-the-gate-on-acknowledgements).

## A slow answer made replicas duel

At first a question waited for the witnesses' next poll, 250 ms, and each start asks twice. In that time
a second replica began its own claim, whose promise deposed the winner. One new cluster changed leaders
four times in five seconds. Placement now holds each poll open and ends it when a question comes,
and a replica calls the roll again after the first answer.

## Accepting a loss

We added no command. Marks live only in the controllers' folders and in running processes, and
accepting a loss must also end every tenure. Stopping everything, emptying the controllers and running
`recover` does both. With all three disks restored from a copy, writes worked 17 s after `recover` began.
