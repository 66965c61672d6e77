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

## What is left

Linked cache servers have no HTTP port, and are not asked. A node that the operator leaves out is not asked either.

## Tests

`SecurityIT.aWithdrawalSucceedsOnlyOnceEveryNodeEnforcesIt` and `aRemovalFailsWhileANodeHasAnOlderList`.
