# A version for the whole cluster

Status: current.

## The problem

A release must work beside the one before it, a node at a time. Compressed values are the first format that 0.3.2 cannot read, and they end up in a Raft log and in snapshots, which no link can translate.
[The earlier build](compressed-by-default.md#old-nodes) had each storage leader ask its links about its members. That left a group that holds compressed values and then gets a replica on an old node. It also ended the way back to 0.3.2 at a moment that nobody chose.
Fronted tables needed the same fact, that no old node is left.

## The options

| Option | Verdict |
|---|---|
| Each Raft leader decides by its members | Leaves the case above, and serves no other feature |
| The controllers raise a version by themselves, once all nodes are new | No step to forget, but the operator cannot try a release and go back |
| The operator raises it, and the controllers check the nodes (chosen) | One more command. Forgetting it costs only the new features, and `status` says so |
| The command checks the nodes | A firewall may rightly keep it from storage |

Clients upgrade at any time, so links negotiate as well. A hello of 0.3.2 has no optional field, but its call number is ignored, so that carries the release.

A recovery of the controllers forgets the version. That is the safe side: servers store plain values until `finish-upgrade` runs again.

## What went wrong

We first sent the version before every welcome. The extra message shifted the random numbers of a seeded test, which then missed the moment that it waits for.
Now a welcome with no such word means the link's own version, as a welcome with no "closed" means open. A cluster that is not being upgraded sends nothing.

## What is left

An old cache server gets no lease afterwards, but nothing turns an old storage node or controller away. It cannot give a wrong answer, since it rejects the marked length, but it cannot apply its log either.
Nor does `create` check that all nodes are of one release.
