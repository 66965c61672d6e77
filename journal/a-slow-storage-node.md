# A slow storage node

Evidence: the counters of [two runs on separate machines](three-questions-for-many-machines.md#writes), `PlannersTest`, `GossipTest`, and three runs of each build on one machine.

## The problem

A host took 54% of one storage node's time. The node went on leading, and committed 600 of its group's 975 writes a second. Single writes were refused for 18 s, while its followers were half idle.
A leader made way only for slow links, or for a step that took over 3 s.

## Options

| Sign of a slow leader | Verdict |
|---|---|
| It sheds writes, which reports already count | Our first plan. But the node had shed none: senders' windows keep the excess, and refuse it there |
| Its writes are slow | True of every leader in a flood, or on one busy machine, so the lead would go round and round |
| It says that it is unfit, as for reads that hang | It would then also fail its health check and hold up rolling restarts. Nor can it compare itself with others |
| **Its writes are slow, while most other nodes commit as many for each group in a quarter of the time** | Chosen (`SlowNodes`). Short reports carry the sum of the writes' times |

A node that is slow for three seconds in a row counts as leading two more groups, and is given none, for five minutes. So it gives its group only to a node that leads at most one, and a node can lose its lead in this way once in five minutes.
A hot group does not move, since the others commit fewer. A slow leader is relieved during a refill too, which other leaders are not. Only a seeded test shows that last part.

## Figures

Three storage nodes had a core each, with TLS and their files in memory, and took writes of 20 KB at 70% of their flood. Then six busy loops shared one node's core for 34 s.

| | 464762b4 | With `SlowNodes` |
|---|---|---|
| Another node leads after, s | 12; 16; 23 | 4.6; 4.8; 5.5 |
| The longest write with its resends, s | 5.5; 5.1; 20.7 | 3.2; 3.7; 1.9 |
| Resends | 1,993; 962; 13,407 | 365; 722; 0 |

The old build changed leaders only when it happened to stall. No node was called slow during the floods, and all keys read back right.

## What we got wrong

To leave light loads alone, we first asked for 200 writes a second *at the slow node*. But it managed only 70 to 180, and in two runs it was found after 27 and 29 s. The other nodes must now do that many.

## What is left

- Under 200 writes a second for each group, a lead [now moves after two minutes](bugs/a-slow-node-keeps-its-lead-under-light-load.md). Slow reads move nothing.
- The node stays a follower, and may fall behind. Its groups' writes then wait for the controllers' record, as when a voter is down.
- A new leading controller forgets who was slow. Nodes of 0.3.2 report no times, and are never called slow.

## A replica that was copied twice

We had supposed that the replica replayed its log too slowly. But the leader keeps sixteen times the usual log for such a peer, which was 100 s of writes. Reading the code showed a race:

1. The copy ends, and the peer takes its first entries. The leader cuts its log back to the snapshot that it sent, which rightly keeps all that was written during the copy.
2. That is over 320 MB. A rule for logs that have outlived many deletes then asks for another cut at once, unless a peer lacks the entry after the last one.
3. Gossip called an entry lacking only if it was older than the last question, so that a level peer would not seem behind. For up to 250 ms, then, nobody lacked it.

It fits the run: the copy of 13 s was made once, and both of 28 s twice. A peer that is a whole round of gossip behind now lacks newer entries too.
We held a real replica after its copy while 110 MB were written. It was copied twice in three runs of three before the change, and once in each afterwards. That trial races a clock, so only the seeded `GossipTest` is in the build.

A replica was later copied twice again, in one run of nine. That run was never traced, but we found and closed [one more way](bugs/a-missed-answer-costs-a-second-copy.md).
