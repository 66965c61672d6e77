# Reminders from outside a group

Status: current. It extends [a replica as its group's witness](a-replica-as-its-groups-witness.md). [A later entry](no-deletion-without-proof.md) closes the case that is left open here.

## The problem

Every disk goes back to a snapshot, and nobody runs `relabel`. Two kinds of node could know of a lost revocation, and the grant was served all the same.

- A cache server that was paused or cut off while the group resumed. The witnesses keep only the highest position, so the group's leap wiped out what it knew, in the controllers and in its own memory.
- A storage node that had joined the group after the snapshot. The controllers saw a replica that the leader did not list, and had it deleted.

We had thought that a cache server's position is no proof, since it may be that of an entry which was never on record. That is true of a read's. But a write is answered only once it is on record, and the leader knows how far that is.

## Options

| Option | Why, or why not |
|---|---|
| The controllers compare each report with the group's ancestry | They would have to store ancestries, and the server could answer before it had reported |
| Leaders send their ancestry, and the server judges | The server would stop, but others would read on from storage. Stopping the group needs a message anyway |
| Hide the question in a request that 0.3.2 knows | None has room for a position |
| A protocol of its own, as for batched reads | 0.3.2 refuses an unknown protocol just as a starting node does, so an old leader could never be believed |
| **A new request, sent only over links whose handshake showed this release** | Chosen. It ends in the code that hears members' reminders, so the stop, the halt and the health message are the same |

## The rule

A write's reply now carries the position that is on record, in place of the applied one. A cache server keeps the last for each group.
It sends nothing to a leader beyond a later leap, and takes no answer from one, until that has confirmed the entry. It asks every member, so a group that lacks the entry stops without an election in between.
It also asks when the controllers tell it of a leap, since it may never own a range of that group again.

The price is three round trips for each cache server after a group has resumed without a leader.

## What failed

For the second kind, we had a replica ask its group's members for its stored position before it was deleted. On real processes, three nodes joined after the snapshot and took all data, and one of them returned after the rollback. Nothing stopped, and its replicas were deleted.
We had pictured a new node joining the old groups. But it held only groups 4 to 6, which had been made for the new nodes and had been sent the tablets. The other history had no log of those groups to compare.
So we took that code out, and the case is open. A cache server whose writes all went to such groups has the same gap. A fix must let a group remember the position of each group that sent it a tablet, and remind that one.

## What no rule can do

**The write was made under 0.3.2.** Such a disk does not say which of its entries were on record. Take two runs in which a third node is away, and two resume without its last committed entries.
In one, a single disk went back and nobody was ever told of those entries, which must heal by itself. In the other, everything went back and they had been acknowledged. The third disk has the same bytes in both.

**Two histories in one term,** after a snapshot of memory that is under 30 s old. [The earlier entry](a-replica-as-its-groups-witness.md#what-no-rule-can-do) proves that no bounded log can tell them apart.
A node outside the snapshot could notice that the log is shorter than it was, but only until as many entries have been written again. We did not build that race.

**Nobody who remembers can be reached.** Until then the abandoned history is served.

## Tests

`TwoHistoriesIT` has the cache server on real processes. `GroupChannelTest` holds a leader unconfirmed in simulated time.
`two-histories.pml` has the cache server, and fails if that believes any higher term. The seeded cluster cannot show it, since its replicas share one log.

`verify upgrade` failed once with this change, while it shared twelve cores with two other clusters: 7 reads of the old release's clients failed, and none was wrong. With the same seed and twelve cores of its own, no operation failed. We took that for want of CPU, and did not trace it.
