# Overload fails more than the surplus

**Partly outdated:** reads are now [admitted whole](../admitting-whole-reads.md), and writers [take turns](../turns-for-writers.md).

Found by a model that tested flow control. The first two are fixed for replicated storage, and `OverloadTest` shows them. Our one attempt to show the third in the simulation passed, so it has no test.

| How it shows | Cause |
|---|---|
| A light writer with a 300 ms timeout loses writes beside a flood | It passes the owner's gate, but then stands in storage's queue behind the flood. The gate lets that queue reach 200 ms, and never holds fewer than 4,096 small writes |
| Some surplus writes are unknown, not refused | The same queue: a write that is at storage cannot be taken back |
| Reads fail for a while after all cache servers restart, and hits fail near capacity | By reading, the client takes a cold start for a lasting overload, and then refuses what finds no place within 20 ms |

The unreleased tree has a flow control that passes these cases ([for reads](../flow-control-for-reads.md)). It replaces most of the client and of the owner's queues, and we did not port it.
A lower limit in the gate would cost throughput on distant storage, and we had no quiet machine to measure that on.

## Writes in a hurry

We had blamed the owner's gate. But the queue that mattered was the store's own, for each group: 2 s of patience in the order of arrival, and then a window that allowed 250 ms at storage.
A write in that queue has not left, so it can still pass others, or be refused for certain. The owner now tells the store of a write that has under a second left. Other writes, on their own, meet no change.

The light writer of `OverloadTest`, of 100 writes with a timeout of 300 ms beside a flood:

| Step | Committed |
|---|---|
| Such writes get every other turn, and are refused if storage's last answer took longer than they have. Their own slow answers shrink the window | 5. None was unknown any longer, but a refused write told the window nothing |
| Any slow answer shrinks the window, for a second after such a write | 89. The first window alone held 700 writes |
| The window then also starts at 32 KiB | 100, and the flood committed 9,594 where the first step left it 9,604 |

Cost: while such writes come, a store whose storage takes over a third of their time keeps only 16 KiB on their way to each group.
PostgreSQL's store has its own queue. There such writes get up to half of each batch, and one that has not left in half its time is refused (`LaneTest`). A write can still be unknown if storage turns slow after it has left.

## Reads after a restart

All cache servers were restarted under 10,000 reads a second. The reads of the outage joined the line with half of their time gone, so the first of them was judged hopeless 1.7 s later, while the servers were still cold.
That made the overload a lasting one, and the whole line was refused, just as the servers became quick. A read that has waited for want of any server no longer counts as such evidence.

Open at the time: a server that stays slow for two thirds of a timeout cannot be told from a lasting overload, and `RetryWindowTest` shows reads refused that would have been in time. Judging later would make every read of a real overload wait for longer. Those cases are now in the client's `AdmissionTest`, and pass.
So does a stall of 3.5 s at nine tenths of capacity, although every read could have been answered within its 5 s. We could not show it near capacity with no stall, nor just after an overload.
An outage's backlog also counts against the client's limit on open keys, so new reads can be refused until it has gone.
