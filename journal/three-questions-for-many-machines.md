# Three questions for many machines

## The questions

One machine of 32 cores cannot answer these. Each names the smallest cluster that can.

| Question | Why one machine cannot say | Cluster |
|---|---|---|
| With 600 client processes and 100 cache servers, is the query p99 within twice the floor's? Also when keys turn hot, with 500 moves a minute and a write that is stalled for 90 s? | 700 JVMs do not fit, and loopback has no link that a hot key could fill | 100 cache servers, 12 storage nodes, 3 controllers, 60 machines for clients |
| Does a fleet come back by itself from a cold start, and from the loss of a zone, at 70% of its highest load? | Killing a process there gives its cores to the survivors, and misses take cores from hits | 24 cache servers, 9 storage nodes, 3 controllers, 24 machines for clients |
| Does the write rate grow in line from 3 to 12 storage nodes, and hold for 30 minutes through a refill? | All nodes share one disk | 12 storage nodes, 3 controllers, 8 machines for writers |
