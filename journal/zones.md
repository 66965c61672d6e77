# Zones

## The problem

Placement spread replicas by count alone, so two copies of a group could share a rack, and a key's backup server could fail together with its owner.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Where a storage node's zone is kept | In placement's log, or only in the node's reports | The reports. Planners act only on nodes that report, a changed zone needs no command, and the log's format stays. A new leader knows no zone for a silent node, which matters little, since that node is the one being replaced. |
| Zones against even load | A weighted score, or zones first | Zones first. With zones of unequal size the nodes of the small one hold more, which an operator can see and mend. A score would now and then give up a zone for balance, and nobody would know until that zone failed. |
| A zone that stays away | Wait with two copies, or make a third in a zone that has one | Make the third, as for any lost node, and spread again when the zone returns. |
| Where a cache server's zone is kept | In the leader's memory, or in the lease | The lease, since every client must choose the same backup from the map alone, also with the controllers down. |
| Controllers | Move them by themselves, or only say so | Only say so. Their addresses are in every node's settings. |

Rendezvous hashing still picks the backup. Servers in the owner's zone draw only negative scores, so they win only if there is no other.

`ZonesTest` grows a cluster from three nodes in one zone to seven in three, kills the first zone, and brings it back.
