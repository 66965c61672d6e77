# Zones

## The problem

Placement spread replicas by count alone, so two copies of a group could share a rack, and a key's backup server could fail together with its owner.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Where a storage node's zone is kept | In placement's log, or only in the node's reports | The reports. Planners act only on nodes that report, a changed zone needs no command, and the log's format stays. A new leader knows no zone for a silent node, and has to [guess](#waiting-for-a-zone). |
| Zones against even load | A weighted score, or zones first | Zones first. With zones of unequal size the nodes of the small one hold more, which an operator can see and mend. A score would now and then give up a zone for balance, and nobody would know until that zone failed. |
| A zone that stays away | Wait with two copies, or make a third in a zone that has one | Make the third, [after an hour](#waiting-for-a-zone), and spread again when the zone returns. |
| Where a cache server's zone is kept | In the leader's memory, or in the lease | The lease, since every client must choose the same backup from the map alone, also with the controllers down. |
| Controllers | Move them by themselves, or only say so | Only say so. Their addresses are in every node's settings. |

Rendezvous hashing still picks the backup. Servers in the owner's zone draw only negative scores, so they win only if there is no other.

`ZonesTest` grows a cluster from three nodes in one zone to seven in three, kills the first zone, and brings it back.

## Waiting for a zone

At first a zone was given up after five minutes, like one node. At the target's size that copies 6 TB of values, and empties a third of the groups into the others. All of it moves back when the zone returns.

| Patience | For | Against |
|---|---|---|
| 15 minutes, as in 03daedd8 | About as long as the peers keep their logs | A longer outage is copied twice, away and back, where a refill in place copies once |
| An hour (chosen) | We expect most outages of power or network to end sooner | Two copies for an hour, unless an operator drains the nodes |
| No limit | Never a needless copy | A cluster that nobody watches keeps two copies for good |

The earlier build had a gap. In a third of such outages the leading controller is in the lost zone, and its successor never hears those nodes' zone. It now takes the nodes that it has never heard for one zone, if they are two or more and at least half as many as some zone that it knows.
A wrong guess only delays a repair. Keeping zones in placement's log would be exact, but controllers of 0.3.2 could not apply that entry.

## Losing one

Three zones, each with four storage nodes and two cache servers of two cores, and a controller of one, all on virtual machines of their own, with TLS
and default settings. Their network is a tunnel that uses the same cores, so times are slower than on real machines. Three more machines ran
`bench catalog --objects 200000 --no-load --generator I/3 --rate R` with 500 moves a minute, and a fourth `verify record`.
In steps of 10 s, all three generators sustained 9,000 queries a second, and two of them 12,000.

| Queries a second | The zone is | Failed queries, as seconds of the load | Longest outage of a key | Failed when it returned |
|---|---|---|---|---|
| 9,000 | cut off for 60 s, with the leading controller | 4.8 | 8.2 s | 0.5 |
| 9,000 | cut off with the leading controller, then without power for 6 minutes | 5.2 | not recorded | 0.7 |
| 12,000 | cut off for 40 s, with the leading controller | 7.4 | 9.1 s | 0.02 |
| 12,000 | cut off, then without power for 30 s | 5.4 | 9.1 s at most | 5.7 |

- No generator saw a stale or wrong answer. A history of 1.8 million operations, from the middle of the second row to the end of the fourth, keeps all five promises.
- In the third row a second recorder ran inside the zone that was cut off. The two histories together keep promises 1, 2, 3 and 5. The one inside was refused
  for the whole cut, so it alone misses promise 4, which asks for a majority within reach. The first row's inside recorder ran out of memory, which showed
  that `verify record` kept every value of the cluster.
- The failures are refusals for overload. A new leading controller waits 6 s before it ends a lease, and meanwhile a third of all reads go to eight storage nodes.
- With the zone away, p99 was 50 to 320 ms at 9,000, against about 80 before.
- In the second row, replicas were being made again in the other two zones when the third came back. 55 s later all twelve groups spanned three zones.
- `NodeDown` fired after two minutes, and `SheddingLoad` too. `status` named every group without a spare, and each that for a while could not lose a zone.

## When it returns

The last column was a surprise: cache servers that came back could cost as much as their loss. A newcomer got its whole share within seconds, and served
each range while its entries were still being copied, with code that was not yet compiled. It missed until it shed reads.

On one 8-core virtual machine, a third cache server joined two under 12,000 queries a second of `catalog`, each on one core:

| Evening out | Failed queries, in each run | Worst p99 of 10 s, ms |
|---|---|---|
| As it was | 92,021; 10,361; 7,730; 48,645; 39,974 | failures |
| Spread over 20 s | 65,192 | failures |
| That, with the sharder's relief held back meanwhile | 12,179; 0; 0 | failures; 1,980; 93 |
| Each move waits for its copy (chosen) | 0; 0; 0 | 213; 1,340; 532 |
| All three (dfd40278) | 0; 0 | 68; 54 |

The ramp has the better tail, and is worth another look. We left it out because it also delays help for a server with a hot key, and had not been run with
a thousand servers. The chosen form has not been run on separate machines.
