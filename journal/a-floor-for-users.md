# A floor under the list of users

Evidence: `model/users.pml` with seven planted bugs, `SecurityIT`, `FileAccountsTest`, and a script on separate processes. The rule is A1. It continues [a withdrawal that is confirmed](a-withdrawal-that-is-confirmed.md).

## The problem

`user remove` asked each node that it knew of for a hash of its list. That says nothing of a process that it does not know, or that is not running. An independent test read a value, written after exit code 0, through a gateway that was left out and through a cache server that started later with its old file.
A drained linked server did the same, and so did one that had only just joined.

## The options

| Option | Verdict |
|---|---|
| Every process holds a lease on its list from the controllers | Exact, but reads would end whenever the controllers are down, and gateways do not talk to them |
| Every process registers with the controllers, and the command waits for all | A gateway whose host has vanished blocks every withdrawal until somebody deregisters it, which needs a new command |
| A gateway admits users only while a cache server has vouched for its list within a few seconds | Late answers under load would lock out every user, and each command would look at a clock |
| A gateway polls for the required serial, and stops by itself | A paused gateway wakes, reads its Redis socket first, and sends a removed user's write. This is `BUG_GATEWAY_JUDGES_ITSELF` |
| Hand out the withdrawn secrets' hashes, so that an old list still serves the other users | No outage for a forgotten node. But the set grows for ever, and does not cover a right that was narrowed by hand |
| Keep the serial in the controllers' Raft state | The first plan. `recover` loses that state, so it needed a second home anyway |
| **A floor that travels ahead of the messages on each link between nodes, and that cache servers enforce on gateways** | Chosen |

It is the fence of ranges once more: the request carries a number, and whoever has the data compares it. Nothing is polled, and no clock decides, apart from one wait for read leases that were granted before.

## What each detail is for

- **The numbers go ahead of the next message, and not at the change.** A gateway that has the new list is thus never refused for a moment, and an idle link costs nothing. A link's first messages are kept back during the handshake, so the numbers are put in front of them.
- **The floor is raised last,** once every known node has the list. Raising it at the edit would shut out all nodes for as long as the operator takes to copy a file.
- **It is the serial of the latest withdrawal, and not the list's.** A node that lacks only a new user is not shut out.
  That opened a hole, found by the same reading: a `user add` stamped a list that had been edited by hand or by 0.5.0, and so hid its withdrawal from `user confirm`. Any change to an unstamped list now counts as one.
- **Raising it takes the keyring's controller certificate.** The command needs only the `monitor` right, and such a user must not be able to shut nodes out. For the same reason no floor is taken from a gateway, or from another cluster, such as a drill with the same keyring.
- **Serials follow the wall clock.** After a leaked key the manual says to make a new keyring. Counting from 1, that would have locked everybody out, the admin included. Within one keyring the order does not depend on the clock.
- **The serial is a comment,** so 0.5.0 reads the file during an upgrade. Its hash tells `user confirm` that the list was edited by hand, and needs a new serial.
- **Storage nodes keep the floor too, and the controller that creates or recovers a cluster takes it from its list.** The first covers lost controllers on our own storage, and the second covers PostgreSQL and restores.
  At first every controller with an empty folder did that, and `certs` counted a list of 0.5.0 as a withdrawal. An independent test renewed the certificates and replaced one controller, and the whole cluster admitted nobody. `certs` now leaves the serial alone.
  A second independent reading found that only the leader's own list then counted, and it may be the old one. So nodes also send their lists' latest withdrawal, and the leader takes the highest.
- **An outdated node closes its users' links as lost, not as denied,** so that clients turn to a deputy. It goes on serving other nodes, and gateways with a current list.

## What it costs

- A withdrawal takes about a second longer, for the read leases, and exits with 4 while a controller or storage node is silent, while a local cluster is down, and until `finish-upgrade`.
- A node that was left out serves nobody, where it used to serve everybody. So does a gateway of 0.5.0, which names no serial.
- With TLS, each message between nodes compares two numbers. Clients' links carry nothing new.

## What is left

A cache server that is cut off for so long that the controllers forget it has no lease, so it can only read from storage. Our own storage tells it the floor first, and PostgreSQL is not read without controllers.

A removed user can still ask a node that has heard from no other since its start for its name, health and metrics. It gets no key there.
The simulation has no TLS and no users, so it does not cover this rule.
