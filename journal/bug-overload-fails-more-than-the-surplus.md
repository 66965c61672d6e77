# Overload fails more than the surplus

Found by a model that tested flow control. **Not fixed.** `OverloadTest` shows the first two, with tests that are expected to fail. Our one attempt to show the third in the simulation passed, so it has no test.

| How it shows | Cause |
|---|---|
| A light writer with a 300 ms timeout loses writes beside a flood | It passes the owner's gate, but then stands in storage's queue behind the flood. The gate lets that queue reach 200 ms, and never holds fewer than 4,096 small writes |
| Some surplus writes are unknown, not refused | The same queue: a write that is at storage cannot be taken back |
| Reads fail for a while after all cache servers restart, and hits fail near capacity | By reading, the client takes a cold start for a lasting overload, and then refuses what finds no place within 20 ms |

The unreleased tree has a flow control that passes these cases ([for reads](flow-control-for-reads.md)). It replaces most of the client and of the owner's queues, and we did not port it.
A lower limit in the gate would cost throughput on distant storage, and we had no quiet machine to measure that on.
