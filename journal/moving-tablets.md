# Moving tablets, and who decides

## The problem

Storage must grow and shrink under load, with guards intact, while any process may die at any step.
The controllers must stay off the data path.

## Options for the copy

| Option | Why, or why not |
|---|---|
| Split the Raft group, and move replicas (one group for each tablet) | Early measurements put eight JRaft groups at about 200 threads and 800 MB. Thousands of tablets would need thousands of groups. |
| Ship SST files, and ingest them on each replica | The fastest copy, but a second replication path beside the log, with its own failures. |
| Send the records through the receiver's log | Chosen. Replicas agree for free, and a few pages in flight throttle the copy by itself. |

Only the third was built.

## Which keys changed during the copy

Storing each record's log index would let any leader finish a move, but finding the changes would
mean scanning every head while writes are frozen: a million rows for a full tablet of 200-byte
values. Instead the sending leader notes changed keys in memory. A new leader aborts the move and
placement orders it again, which wastes at most one tablet's copy.

## A point of no return

The plain design is copy, freeze, copy the rest, activate. It has no point of no return: after a
change of leader, nobody can tell whether an activation is on its way, so the sender can neither
resume nor give up. We added a hand-over entry between the last copy and the activation. Before it
the sender may abort, and may go on answering reads. After it the sender answers nothing and any
leader may send the activation, as often as it likes.

Working through late messages turned up one more hole. A tablet goes from A to B and on to C, and
then copies of the first move's "open" and "activate" reach B. B would create an empty tablet, and
report every key absent. So a group remembers the generation at which it sent each interval away, and
refuses to open an older one. The same record tells routers where the tablet went, which keeps them
working through a controller outage.

The first run of `verify rebalance` found a mistake of another kind. It slows storage's links by
150 ms each way to make the steps visible, and not one of ten moves got as far as the hand-over. While
frozen, each call to the receiver had 500 ms before the next member was tried, and its late answer was
thrown away; a round trip with a commit took 600. Now the next member is tried while the first call
stays open.

## The directory is only a hint

Placement could own the directory, with each split and move committed there first. That puts two
Raft groups into every split, and stops splits during a controller outage. Instead the groups are the
truth, generations order their reports, and placement merges what it hears. Tablets need no ids, any
controller can answer a look-up without a majority, and a wrong answer costs a redirect.

Placement does commit which nodes hold a group. A node deletes a replica only on a reply that the
leader confirmed with a majority. If the controllers come back empty while a storage node has data,
placement makes no groups, since fresh tablets would report every key absent.

## Balancing

There are as many groups as nodes, so a node holds three replicas and leads one. More groups would
spread a lost node's work further, but each has an fsync stream of its own.

- Balancing by bytes alone leaves a new, empty cluster on its first three nodes. Balancing by share
  of positions alone ignores a crowd of keys with one tag. The weight is the sum of both.
- Passing a leadership from a node with two to a node with none gets stuck when the two share no
  group. The planner searches for a chain of transfers, and orders its last link first.
- The fault scenarios then caught the leader planner doing harm, twice. A node with two leaderships gave
  both away and got both back, about once a second, because the first transfer did not yet show in the
  reports; leaders are now not counted for 2 s after one. And on starved machines a transfer would
  fail and be ordered again at once, each time stopping writes; repeats now back off to 30 s.
- Under 3,000 writes/s, spreading 5 GB over a fourth node took three times as long as refilling an
  empty disk. We did not look into why.

## Silence, and when not to act

Three faults of the planners lost no data, but copied much of it for nothing or left it with two copies.

| Fault | Found by | Now |
|---|---|---|
| After all storage had been down for longer than `--gone-after`, the first nodes back saw the rest as gone. With six nodes that returned 3 s apart, three of six groups were emptied and ended. | Reading the code | Silence counts only while some other node reports. We did not ask for most nodes, or the survivors of a large loss would never be repaired. |
| A group that retired for a dead, drained node kept two copies until its last tablet had left. | A run with 40 GB | It replaces a draining member that is silent. |
| Evening out the leaders restarted a snapshot's copy, since the new leader's files differ. | The same run | No transfer while a member that is up is behind. |

## Finding a leader

Following "not leader" hints fails in the case that matters: followers go on naming a paused leader
until the election, and requests sent to it wait out their timeout. A store instead asks all members
whenever a request is slow, and believes only a member's claim about itself, in the highest term.

## How it was checked

`RebalanceChaosTest` runs the shipped classes with slow commits, while tablets move and split, guards
are dropped, and nodes are killed, wiped, paused and cut off. In the first run of its 12 seeds, 971
moves completed and 288 were refused or cut short, with no wrong answer. 150 seeds pass. With the
copy of the last changes taken out, three seeds of three fail.
