# Six hundred clients and a hundred servers

**Partly not shipped.** What this entry says of commits after 7c8a25b4 describes the tree of 03daedd8, which was never released.

## The problem

Everything had been tuned with 16 clients and two servers on one machine. The target has 600 clients, and so many servers that a query's keys never share a message.
[scale.md](../docs/performance.md#on-separate-machines) has the set-up and the headlines.

## Making generators measure together

Six cold JVMs on two cores took up to 20 s to connect, and each then warmed up for a fixed time, so their floods overlapped their neighbours' quiet steps. In the first rehearsal 15 of 72 gave up before they had a map.
Generators now connect at their own pace, warm up until `--start-at`, and run all their steps in one process. Generator `I` ran:

```sh
rangefence bench catalog --connect ... --seed 9 --objects 500000 --no-load --clients 1 --generator $I/600 \
  --rate 3000 --flood --then 50,50,50,50 --duration 30s --start-at ... --out $I.json
```

Rangefence warmed up for about three minutes, and the peers for one to two.

## A rehearsal, with 72 clients and 12 servers of one core

| At f7423961 | Rangefence | Valkey | With its client-side cache |
|---|---|---|---|
| Queries/s, flooded | 16,300 | 10,500 | 18,800 |
| Query p99 at 3,600 a second, ms | 50; 105 | 50 | 7.7 |
| ... at 7,200 | 483 | 424 | 34 |
| Local reads at 3,600 | 38%; 43% | | 44% |

Every read of storage there was a second read through a backup: 2.6% of the keys that reached servers, and 9% near saturation. A third of a server's CPU was its compiler.
Second reads are now limited by whether they win ([a-slow-or-unreachable-owner.md](a-slow-or-unreachable-owner.md)).

## The run

| At 2a8e82f7 | Flooded | 30,000/s | Again | A server is killed | The controllers are killed |
|---|---|---|---|---|---|
| Queries/s | 123,000 | 30,000 | 30,000 | 29,900 | 30,000 |
| Query p50, p99, ms | 97; 971 | 16; 938 | 18; 889 | 24; 1,050 | 28; 1,000 |
| Write p50, p99, ms | 80; 532 | 9.0; 279 | 8.6; 291 | 9.0; 305 | 16; 471 |
| Move p50, ms | 154 | 33 | 32 | 32 | 96 |
| Reads local, revalidated | 39%; 11% | 16%; 27% | 5%; 41% | 6%; 40% | 6%; 40% |
| Storage reads per read | 0.001 | 0.013 | 0.006 | 0.009 | 0.005 |
| Clients' cores | 60 | 40 | 37 | 35 | 43 |
| Errors; stale reads | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 4; 0 |

| | Flooded | 30,000/s | Again |
|---|---|---|---|
| Valkey: queries/s; p50 in ms; errors | 17,000; 291; 143 | 21,100; 3,050; 295,000 | 29,500; 455; 13,900 |
| With its client-side cache: queries/s; p50; p99; stale reads | 172,000; 39; 123; 181 | 30,000; 2.7; 38; 7 | 30,000; 2.8; 49; 4 |
| Its clients' cores | 27 | 15 | 16 |

Only a key's writer judges staleness in the benchmark, which is one client in 600. So a recorder ran beside it through both faults: 150,000 operations were linearizable and untorn, and the longest outage was 5.0 s.
It gave no verdict on lost writes, because its final read of storage failed. The cache servers had been stopped for Valkey by then, which may be why.

## Why the p99 is bad

No machine was above 65% of its CPU at the moderate load, and half of the slow queries had waited on the way to a server, for 60 ms on average. We did not record each server's message rate.
A simulation of this shape later showed both the falling share and the tail: [leases-on-quiet-links.md](leases-on-quiet-links.md).

## The same shape at cb8e7022

One run, with leases on quiet links, one fetch for a crowd and the new flow control. We did not run them apart, so we cannot say what each gains. No peer ran.
The command was the one above, with `--rate 50 --then 50,50,100,100,100,100,100` and heaps of 800 MB. With the default heaps, six generators ran an 8 GB machine out of memory, and that attempt gave no figures.

| Step | 1 | 2 | 3 | 4 | 5 | 6 | 7: a cache server and a storage node lose power | 8 |
|---|---|---|---|---|---|---|---|---|
| Queries/s | 30,000 | 30,000 | 30,000 | 60,000 | 59,900 | 59,900 | 59,900 | 60,100 |
| Query p50, ms | 4.0 | 3.8 | 3.9 | 5.7 | 4.5 | 4.6 | 6.2 | 5.0 |
| Query p99, ms | 47 | 28 | 29 | 231 | 119 | 741 | 610 | 91 |
| The worst second's p99, ms | 222 | 189 | 111 | 1,250 | 410 | 2,200 | 3,780 | 514 |
| Second rounds, % | 0.4 | 0.3 | 0.2 | 1.0 | 0.8 | 1.2 | 1.2 | 0.7 |
| Move p50, ms | 41 | 43 | 40 | 53 | 48 | 50 | 68 | 59 |
| Clients' cores | 29 | 28 | 28 | 52 | 40 | 38 | 49 | 46 |
| Errors | 1,790, all before the step | 0 | 0 | 0 | 0 | 60 | 4,940 | 0 |

No read was stale. At 30,000 a second the p99 is a thirtieth of the first run's. At 60,000 it varies sixfold between like steps. In step 6, 1.6% of the slow queries waited for ownership,
for 644 ms on average, which is long enough to set that p99. That count includes reads that find their owner silent, so we suspect the owners of keys that have just turned hot: a small answer still queues behind a crowd's large ones. We did not trace it.

The controllers counted 10,196 moves in 16 minutes, of which the generators asked for at most 4,500. We have not looked at why the sharder makes the rest.
