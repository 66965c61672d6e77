# A running client followed an empty cluster

**Outdated.** Since 0.6.0 [nothing follows a restore](../nothing-follows-a-restore.md).

An independent test found it on real processes.

## How it showed

The controller and the storage node restarted without their volumes, and somebody ran `create`. A gateway that had run all the time moved to the empty cluster, and called a ban absent.

## Cause

A process followed any cluster that had most of its addresses and was founded after its own was last at work. That says when a cluster came, and nothing about its data. It also compared two clusters' wall clocks, and so [refused a true successor](a-successor-with-slow-clocks-is-not-followed.md) or could take a stranger for one.

## Fix

An id now says two things. 28 bits are a hash of the id of the cluster that it was restored from, and 20 are a hash of the address of the controller that founded it.
A cache server follows a cluster that was founded at one of its controllers' addresses. A client, a gateway or a linked server also requires that it is an *heir*, which is one that was restored from its own. Otherwise its calls fail, and name both ids.

The address stands in for the time. Whoever founded a cluster there had the address, so our controller no longer did. The wait of a founding already rests on that.

| Option | Why, or why not |
|---|---|
| Follow nothing | Every restore would need a restart of every application |
| Keep the origin in the controllers' log, and relay it | A new snapshot format, and a new question in the protocol that clients of all releases share |
| Keep a family and a generation in the id | A client of one restore would follow a later restore of its sibling |
| Follow any heir | Our first plan. But a copy that was restored for a drill is an heir too, and if it came to have the addresses, clients would read old bans. `BUG_ANY_HEIR_FOLLOWED` shows it |
| An heir, by the old rule about time | Built first. A drill whose clocks were ahead still passed, and a successor whose clocks were behind did not |
| An heir that is younger than our cluster's silence, by monotonic clocks | Only the founder's process knows that age, every cache server would have to relay it, and a restart forgets it |
| An heir whose controllers have our controllers' addresses now | A drill's controllers can be moved there |
| **An heir that was founded at one of those addresses** | Chosen. No stored format changes, and the two rules about time are gone |

Cache servers still follow an empty successor. They have promised nothing to a caller, a restart would take them there too, and `create` and `import` need them.

## What it costs

- A restore onto controllers with other addresses, and a `relabel`, need a restart of every process. The manual asked for that after a `relabel` already. Our first version let clients follow a `relabel`, but that command does not know where the folders will run.
- On PostgreSQL the id is drawn with the schema, before anybody has named a backup. So clients do not follow a `restore` there. A restored dump keeps the id. To draw the id again at the founding, the other controllers would all have to be tied to it anew.
- A client follows one step at a time. It needs a restart if it slept through one restore, if the backup is older than the last restore, or if its cluster ended before it had heard of the controllers, which takes up to 3 s.
- A client that starts after the mistake knows no better, unless it is given the id.
- One case is now followed that the clocks refused: a copy is restored at the controllers' own addresses, the original is brought back, and then the copy is started there again. A restore of that backup would be followed as well. It is listed as open, and `ClusterTrackerTest` shows it. A rule that refuses an heir which was founded before our cluster's last sign of life would end it, but that is the comparison of clocks which refused true successors.
  A cache server follows an empty cluster that returns in the same way. Both stay bugs, and are no assumption: a founding's age by monotonic clocks would tell the cases apart. But that age must outlast the founder's restart and be relayed, which changes a stored format, the wire and `heirs.pml`. To follow nothing would end them too, at the price of restarting every process after each restore.
- A restore that ends before it has written anything leaves an heir, which an `import` can then fill. It is listed as open, and `CreateIT` shows it.
  We meant to have the controllers refuse the second founding word. But the origin's bits are random in an id that is no heir's, so nothing shows that an id is one. Fixed bits for those would refuse the loads of PostgreSQL, whose id is drawn earlier, and of clusters that are closed today. The origin would have to be stored.

## Tests

`ClusterTrackerTest`, `CreateIT.aRunningClientRefusesAnEmptyClusterAndFollowsARestoreOfItsOwn`, the mistaken creation and its planted bug in `DiskDisastersTest`, and `heirs.pml`. The simulation no longer sets the controllers' clocks to agree.

Fault tests that need old clients to follow a wiped cluster now found it as an heir, and check what they checked before. Contemporaries in `ClusterTrackerTest` are now founded at another address, as a real one must be.
An independent test of real processes found one regression, in [which other cluster stops a new one](a-mistaken-cluster-goes-on-beside-the-data.md).
The planted bug that founds a cluster unasked was no longer caught, since running clients refused that cluster. Its story now restarts the clients in half of the seeds.
