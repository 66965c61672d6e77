# Nothing follows a restore

Status: current. It replaces the heirs of [0.5.0](bugs/a-client-follows-an-empty-cluster.md).

## The problem

Running processes moved on to a cluster that had taken the place of theirs, so that a restore needed no restart. Each release narrowed the rule, and each left wrong answers. In 0.5.0 there were four:

- Clients followed a copy that had been restored in place, given up, and started again.
- Cache servers followed even an empty cluster that returned in that way.
- An import inherited the clients of a restore that had written nothing.
- [A backup followed its folder](bugs/a-backup-follows-a-new-local-cluster.md) into the next cluster.

## Options

| Option | Why, or why not |
|---|---|
| Order clusters by their founders' clocks | Releases before 0.5.0 did. Clocks are set back |
| Mark an heir's id, and the place of its founding | 0.5.0 did. A copy that was given up has the same marks as a new restore |
| Let only cache servers follow | They have no data of their own. But they give the clients their addresses, and a linked server is both |
| **Follow nothing** | Chosen. A restore takes writes back, and whoever restarts an application has decided that it may see that |

An id is now set once. That removed the heirs' bits in an id, their model, a cache server's second life, and the client's means to drop its map, its copies and its open reads. A read no longer checks that its answers are from one cluster.
`onlyClusterId` stays as another name for `clusterId`. Controllers still take the request with which 0.5.0 begins a restore, but give the cluster a plain id, so its clients do not follow either.

## The cost

After a restore or a new `create`, every cache server, gateway and application must be restarted. They already had to be after an import, a `relabel`, or a restore to other addresses. Until then their calls and their `/health` name both ids and say so.

## The tests that changed

The scenario `recreated` and the simulation's `DiskDisasters` required that old processes work again by themselves. They now let them run on beside the new cluster under the same checks, and then restart them. The scenario also requires that each old client fails and says to restart it.
Its first run showed that a busy client said only that the servers were shedding load: its failing reads had filled its own queues. Such a failure now names the other cluster.
One planted bug, that any successor is followed, became a handshake that ignores ids. The other, that none is followed, is now the rule.
