# A fleet that fell onto its storage

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: one run of each of two clusters, and their logs. The cause is read from the logs, and was not confirmed by an experiment.

## The runs

Two clusters ran side by side at eaa80f29, on 252 virtual machines. [scale.md](../docs/performance.md#on-separate-machines) has their shapes and the figures of the steps that worked.
To save machines we put the controllers beside storage nodes, and gave the larger cluster 12 storage nodes where an earlier run had 15. Loading showed that those took about 3,000 writes of 20 KB a second while cold.
`catalog` at 60,000 queries a second offers 4,800. We had not done that arithmetic.

Failed operations of the 600 clients, as a percentage of the queries offered:

| Step | Flooded | 30,000/s, three steps | 60,000/s, ten steps | 42,000/s, three steps | 30,000/s, nine steps |
|---|---|---|---|---|---|
| Failed | 9 | 10; 19; 6 | 37, then 60 to 100 | all | 82 to all |

A cache server, a storage node and the controllers were killed and started again during the steps at 60,000, and a zone was cut off for 20 s after them. The collapse came before the first of those, so they measured nothing.
A recorder ran through most of it: 532,096 answers were linearizable and untorn, and 169,182 refused writes were not applied. Promise 4 failed with 429 s. Promise 1 was not judged, since storage could not be read back.

When the clients were stopped, 2,048 ranges were unsettled. `status` showed no problem 100 s later, after 14,000 moves.

The smaller cluster fell in the same way at 37,500 queries a second, which was 82% of its flooded rate: 1.6 million operations failed in 90 s. The host had stolen a quarter of one controller's machine.
It recovered when that load ended, and ran three other workloads at 25,000 with no failure.

## The loop

1. Storage's CPU is full, and the controller beside it loses the lead.
2. The next leader may act only once storage has vouched for it (I4). After 5 s without that it offers the lead to another, who starts again.
3. Meanwhile cache servers can renew from storage (L10), but each answer must come within 540 ms. So their leases lapse too.
4. Every read then goes to storage. The hit rate fell from 99% to 26%, which keeps storage full at any load that the cache was meant for.

Each rule is right for one fault. Together they make hits depend on storage having time to spare.

## What we would try

**Outdated.** All of this has [since been built](misses-that-collapsed-storage.md), or was before.

- A server's window of reads at storage is fixed for each group: 128 as owner and 32 as backup, for each loop. With 200 loops that is thousands for each group, or seconds of queue. It should shrink with storage's delay, as the window of writes does.
- Storage should answer the controllers, and renewals, before any read.
- A loop whose request is slow asks every member of the group who leads, every 75 ms. We did not count those probes, but they grow with the fleet, and just when storage is full.
- First reproduce it in `FanOutTest`, with a limit on storage's messages. No test has both many servers and a slow storage.

## The other results

- **The sharder.** In 152 s under load the controllers counted 1,366 moves, of which the benchmark asked for about 1,270. In the earlier run they made about 300 a minute of their own. With no load they made none.
- **A held write.** One client wrote a key in a loop. Its owner's packets to storage were dropped, and the owner was paused so that it could not close the socket. After 92 s the packets passed again, and the kernel's next retransmission delivered the write.
  Storage logged it as `FENCED` after 117 s, and in a rehearsal after 115 s. The key kept the later value.
- **Loading** 4 GB took 70 s, and 2,430 of 200,000 writes failed in the first pass.
- **Valkey** through Lettuce failed up to a tenth of its queries with 600 clients, where an earlier run through Jedis and without TLS had a p99 of 49 ms. We have results from only 107 of its clients on `catalog`, and 466 on `flash`.
- **The floor's own p99** was 124 to 455 ms with 600 clients, and 150 to 221 with 25, where one of its clients could not keep up. So these machines cannot show a ratio of tails.
- `revoke` and `tables` were not run with 600 clients.
