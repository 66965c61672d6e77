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

A recovery of the controllers forgets the version. For compression that is safe: each link expands values for an old reader, and servers store plain values until `finish-upgrade` runs again.

## What went wrong

We first sent the version before every welcome. The extra message shifted the random numbers of a seeded test, which then missed the moment that it waits for.
Now a welcome with no such word means the link's own version, as a welcome with no "closed" means open. A cluster that is not being upgraded sends nothing.

We also took forgetting for safe with fronted tables. But a cache server of 0.3.2 then got a lease, and it knows nothing of `sql/`, so it would say "not found". A recovery now reads the mark that `front add` stores, and restores the version from it.

And we thought that an old storage node must reject every compressed value. It does so in a log entry, but it could open a snapshot or its own folder. By its code, it would take each such value for damage, and the resend of such a write for a different write.
Turning it away at each handshake would need every node to know the version, and would not help if all had gone back. So a group's state now takes format 3 with its first compressed value. Until then it holds nothing that 0.3.2 cannot read.

On real processes, storage nodes of 0.3.2 stopped that group's replicas and named the format, and a controller of 0.3.2 stopped at the entry that sets the version. Back on this release, both test keys read as they were written.

## What is left

A cache server of 0.3.2 gets no lease, but needs none to read from storage for a client that asks it. So if one is started at the address of a server that the map still lists, it can say "not found" for a fronted row. We found that by reading its code.
Nor does `create` check that all nodes are of one release.
