# A running client followed an empty cluster

An independent test found it on real processes.

## How it showed

The controller and the storage node restarted without their volumes, and somebody ran `create`. A gateway that had run all the time moved to the empty cluster, and called a ban absent.

## Cause

A process followed any cluster that had most of its addresses and was founded after its own was last at work. That says when a cluster came, and nothing about its data.

## Fix

`restore` and `relabel` now put 40 bits of a hash of the former id into the new one. A client, a gateway or a linked server follows only such an *heir* of its own cluster. Otherwise its calls fail, and name both ids.

| Option | Why, or why not |
|---|---|
| Follow nothing | Every restore would need a restart of every application |
| Keep the origin in the controllers' log, and relay it | A new snapshot format and a new question on the wire. `relabel` runs while there are no controllers |
| Keep a family and a generation in the id | A client of one restore would follow a later restore of its sibling |
| Follow any heir, and delete the rule about time | Our first plan. But a copy that was restored for a drill is an heir too. If it came to have the addresses, clients would read old bans, which the rule about time prevents. `BUG_ANY_HEIR_FOLLOWED` shows it |
| **Require both** | Chosen. No stored format changes, and a client follows nothing that it did not follow before |

Cache servers still follow any successor. They have promised nothing to a caller, a restart would take them there too, and `create` and `import` need them.

## What is left

- The rule about time stays, with its outage when a successor's clocks are behind. A clock can no longer lead a client to an empty or foreign cluster. One that is far ahead can still lead it to a copy for a drill.
- On PostgreSQL the id is drawn with the schema, before anybody has named a backup. So clients do not follow a `restore` there, and need a restart. A restored dump keeps the id.
- A client follows one step at a time. It needs a restart if it slept through one restore, or if the backup is older than the last restore or `relabel`.
- A client that starts after the mistake knows no better, unless it is given the id.

## Tests

The four tests of a client in `ClusterTrackerTest`, `CreateIT.aRunningClientRefusesAnEmptyClusterAndFollowsARestoreOfItsOwn`, the mistaken creation and its planted bug in `DiskDisastersTest`, and `heirs.pml`.
Fault tests that need old clients to follow a wiped cluster now found it as an heir, and check what they checked before.

On real processes, one running gateway followed a restore and then a `relabel`, and refused an empty cluster. Its error and its `/health` named both ids. That was one run, by the author.
