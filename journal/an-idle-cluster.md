# What an idle cluster burns

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: one run of each build, side by side on an 8-core virtual machine. Three controllers, three storage nodes and three cache servers, from 45 to 60 s after their start.

## The problem

Nine idle nodes took half a core or more. The aim was a fifth of that. A profile put half of it on the Raft peer loops, which carry 15 replicas.

Each replica had three repeating timers, each on its own phase. And twenty times a second it worked out its members, its log's limit and its peers' disks afresh. That is little code, but it runs
with cold caches, and for its first minutes without the optimizing compiler.

## What we changed

- All of a node's Raft timers fire on one beat (`Metronome`), so gossip for all its groups also leaves in one packet.
- A healthy replica does that review only after news: an entry, a term, or an answer to gossip. Elections are still paced on every beat.

We did not align timers to multiples of their period, which needs no class. A late tick would then be followed at once by the next, and a starved follower counts ticks to judge its leader's silence.

| ms of CPU a second | Before | After |
|---|---|---|
| Peer loops | 262 | 154 |
| Compilers | 115 | 79 |
| Reports to placement, and its ticks | 83 | 91 |
| JRaft's heartbeat timers and its scanner of reads | 52 | 41 |
| Controllers' loops and leases | 45 | 47 |
| ZGC's director, which wakes 100 times a second in each JVM | 40 | 43 |
| The rest | 49 | 50 |
| All | 646 | 505 |

## Why a fifth is out of reach this way

What is left is mostly messages that detect failures: 100 heartbeats and 120 questions of gossip a second, and the reports. Fewer would make failures slower to notice. Heartbeats for each pair of nodes, with
quiet groups asleep, would remove most, but JRaft has no such mode. The cost is for each node, and does not grow with data or load.
