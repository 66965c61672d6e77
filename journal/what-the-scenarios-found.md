# What the scenarios found

No run with crashes, pauses and cuts has shown a stale read, or a write that was lost, late or applied twice. What they found was
about availability, and was hidden from the simulation because it needs a real Raft library, real disks or a slow machine.

| Run | Symptom | Cause | Fix |
|---|---|---|---|
| `rolling-restart` | 1,066 reads timed out | A restarted storage node called itself ready while it was 30 entries behind and slow. The next was stopped, the leader gave up its quorum, and the two that were left split the vote for 4 s. | Ready means within half a second of the leader. A node that is told to stop waits for a peer that is catching up. Split votes back off. |
| `chaos --seed 11` | The placement group died for good | A damaged log passed at start-up, and failed 7 s later. It was reopened rather than discarded, and then a second disk was wiped. | Logs and snapshots are checksummed before the replica votes. The scenario, too, now waits for every node's health between faults. |
| the same | Writes were out for 32.6 s after all processes were killed | Two groups' leaderships went back and forth together once a second: the balancer acted twice on one stale count. | It counts again only 2 s after a transfer. |
| the same, after those fixes | 32.1 s on three keys, 26 s on the rest | The checker's mistake. Three writes were in flight at the kill, and so were blamed on a harmless fault 5 s earlier. | An operation that is still prompt when a fault strikes is blamed on that fault. |

Runs that were short of CPU found more: see [restarting everything](restarting-everything.md).

## A wrong guess

The limit of 250 ms for reads after an owner's crash was expected to be the first to fail on a busy machine. It held in
every run, at 64 to 165 ms in the full form, because clients turn to a backup without waiting for the controller. The
30 s limit is the tight one, and only after a restart of everything.

## The long runs before 0.2.0

Full forms, seed 21, on 8 cores of a machine with a load average of 40 to 180. All passed.

| Scenario | Answers | Longest outage | Measured |
|---|---|---|---|
| `stalled-write` | 0.6 M | 5.1 s | All four writes arrived after 90 s and were refused. |
| `churn` | 2.9 M | none | 5,000 moves and 67 installs retried. At the tightest, 1,094 fragments for 1,034 ranges and 61 tablets. |
| `guard-loss` | 0.4 M | 2.2 s | Over ten losses, writes resumed in 0.2 to 0.8 s, and at least 80% of reads still hit. |
| `owner-crash` | 0.7 M | 6.7 s | Reads resumed in 64 to 165 ms, and writes in 5.8 to 6.2 s. |
| `chaos --seed 12` | 4.0 M | 25.8 s | 66 faults and 5,037 moves. |
| `chaos --seed 246177 --for 1h` | 24.5 M | 18.1 s | 539 faults, 20 of them the death of every process. |
| `churn --seed 260915 --for 1h` | 18 M | 1.7 s | 29,999 moves, and no failed read or write. |

In that hour of `churn`, threads and open files stayed level. Memory rose by up to a tenth and storage's disk by a third,
while the keys went from 13,000 to 40,000.

None of these runs replaced, cloned or rolled back a node at a bad moment. Those that do [found losses at once](operators-at-the-worst-moment.md).
