# A cluster that was created by mistake goes on beside the data

An independent test ran `create` while the volumes were missing, and then brought one back. Its 24 denials still read as absent 30 s later, and the node's health suggested wiping it.

Every handshake turns a node of another cluster away, so the new cluster never learnt of the old one.

A storage node with replicas now tells the controllers if most of their addresses lead to another cluster. One address is not enough, since a stranger may have taken it over.
If plain `create` made that cluster, and the node's is older, placement records [a dispute](../no-deletion-without-proof.md). `rangefence disown` ends it, for that cluster and all before it.

| How to know that `create` made the cluster | Verdict |
|---|---|
| A bit in the cluster's id | Existing ids have random bits there |
| Infer it from the tokens and the ended groups | An upgrade could then stop a cluster that has run beside a forgotten node for months |
| Placement notes it when it makes the first groups | Chosen. Clusters that earlier releases created are not covered |

The cost: one forgotten node stops a cluster that was created anew on purpose. "Older" goes by the two founders' wall clocks, so a cluster founded under a clock that was set back beyond the old one's founding is not stopped.

Test: `TwoHistoriesIT.aClusterCreatedByMistakeStopsAtAnOlderOnesDiskUntilThatIsDisowned`.

## By the address, in 0.5.0

Our first version stopped at a node of any other cluster, older or not. An independent test then stopped a working cluster with one node of a younger staging cluster that had been given the wrong controllers, which 0.4.1 had ignored.

So a cluster now stops at one that was [founded at its own controllers' addresses](a-client-follows-an-empty-cluster.md), whatever the clocks said. It also still stops at one with an earlier time, since ids from before 0.5.0 and relabelled ones name no address. That time can only add stops. A mistaken cluster's node can now stop the real one, until `disown`.

Disowning one cluster had disowned all that were founded before it, which is the same order again.

| How to remember what is disowned | Verdict |
|---|---|
| One `disown` ends all listening | A forgotten node would use the word up, and the real data would then return unheeded |
| A new entry in placement's log | A new snapshot format, which must wait for `finish-upgrade` |
| The fate of a group whose id is a hash of the cluster's | Chosen. The last release keeps such a point without acting on it |

What 0.4.1 disowned stays disowned until another cluster is heard. Tests: `PredecessorStoriesTest`.

## By the node's memory, in 0.6.0

An id names no address if it is from before 0.5.0 or was relabelled, and names the wrong one if the cluster has moved. So clocks that were set back still hid the real cluster.

A storage node now keeps the controllers' addresses with which it last found its cluster at work. If it is displaced at one of those, or remembers none, it says so in a second message, and the clocks do not count. A staging node that was given the wrong controllers remembers others, and still stops nothing.
The cost: such a node does stop the cluster if 0.6.0 has never run on its folder. Tests: `PredecessorStoriesTest` and `LastAddressesTest`.

A cluster that 0.4.0 created by mistake still goes on. Nothing in it says whether it was created or loaded, and to stop all clusters of that age would stop those that were restored on purpose beside a forgotten node.
