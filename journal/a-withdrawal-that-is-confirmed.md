# A withdrawal that is confirmed

## The problem

`user remove` edited the keyring and exited with 0. Each node has its own copy of the list, so on any real deployment the user kept every right until somebody copied a file. A script saw only the 0.
It was found by reading. `add --replace` and `rotate --finish` had the same fault: the old rights and the old secret lived on.

## Options

| Option | Verdict |
|---|---|
| Keep the users in the controllers, and hand them out with leases | The only design in which the command needs no list of nodes. Gateways hold no lease, and the controllers' own logins would depend on their quorum. Not built |
| Try the removed user's secret at each node | The keyring need not have it any more, and it says nothing of narrowed rights |
| Ask the nodes that `status` lists | No part of a cluster knows of every gateway, and gateways check logins by themselves. The command would succeed with the most exposed nodes unasked |
| Each node shows a hash of the list in force, and the operator names the nodes | **Chosen.** One comparison covers every kind of change, and needs no login, which matters when the admin's own secret is the one that ends |

The hash is on the HTTP port, which gateways have too. It is of the users in force, and not of the file, so a copy that a node cannot use does not pass. A local cluster's folder names its nodes.

With no list of nodes the command exits with 4, "outcome unknown". Running it again could not serve as the check: "no such user" would have to become a success, also for a misspelt name. So `user confirm` only waits.

## Linked cache servers

They have no HTTP port, so at first the command exited with 0 while one of them still admitted the user. They also come and go with an application's processes, so no operator could name them.

| Option | Verdict |
|---|---|
| Give them an HTTP port | One more port in somebody else's process, and the operator would still have to name each |
| Send the hash with each renewal, and let the controllers compare | It changes the lease protocol, and says nothing of a server that is cut off from them |
| Only refuse while the controllers list a server that `--nodes` lacks | A cluster with a linked server could never confirm |
| Add the hash to `About` | Every release shares that message |
| The controllers name the cache servers, and each is asked on its own port | **Chosen.** It is one new question, which a server of 0.4.1 turns away. The price is that the command needs a login and the controllers |

The login is used only after the named nodes have the list, so the admin's own new secret works. Whoever removes the admin passes another user's `--credentials`.
A server whose lease has run out is asked too, since a paused one wakes with its old file. Only a refused connection excuses it, so a host that has vanished keeps the command at 4 for the hour in which the controllers remember it.

## An independent test

It ran the four commands on real processes: local and hand-made clusters, linked servers that were stale, paused, drained or killed, and an upgrade from 0.4.1. It found three defects.

| Defect | Why we had missed it | Now |
|---|---|---|
| `--nodes` could never succeed on separate machines. It asked in plain HTTP, which a node with certificates takes only on loopback | Every test, and the audit's deployment, listened on loopback | It asks over HTTPS. The keyring's authority must have signed, but need not have named the host |
| A paused server that woke between the questions for the live and the expired servers was in neither list. With a round trip of 0.4 s to the controller, three aimed tries gave exit code 0 | We took the two lists to be of one instant | The expired come first, and the round is repeated if a lease ran out meanwhile. The other order alone would miss that server instead |
| After `drain()`, the controllers forget a linked server, but it answers from storage. With an old file, it gave a removed user a value after exit code 0 | We thought that a server which has left is gone | Open. Closing its port is one line, but a drained process may join a restored cluster, and would then hold a lease that nobody can use. We did not try that |

The commands exit with 4 before `create`, while a node runs 0.4.1, after removing the `admin` whose login they use, and while another program has a dead server's port. The manual and the changelog now say the first and the third too. Kubernetes was not tried.

## What is left

Release 0.6.0 closed these with [a floor](a-floor-for-users.md), and renamed `CacheServerLists` to `Withdrawal`.

A gateway, storage node or controller that the operator leaves out is not asked. Nor is a node that starts later with an old file, or a cache server that has drained, has never had a lease, or has had none for over an hour.

## Tests

`SecurityIT.aWithdrawalSucceedsOnlyOnceEveryNodeEnforcesIt` and `aRemovalFailsWhileANodeHasAnOlderList`, `aRemovalFailsWhileALinkedServerHasAnOlderList`, `aRemoteClusterConfirmsOnlyIfItsControllersNameTheCacheServers` and `aNodeThatListensBeyondLoopbackConfirmsIfItIsOfThisKeyring`, and `CacheServerListsTest`. `aRemovalFailsWhileADrainedLinkedServerHasAnOlderList` is expected to fail.
