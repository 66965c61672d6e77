# A mass takeover

## The problem

The full `verify mass-takeover` kills the owners of 50,000 ranges while every core spins. On a slow 8-core virtual machine its longest outage was 31.2, 28.5 and 33.1 s, against a promise of 30.

We profiled every process, and logged when ranges were granted, installed, recorded and served. About 55 threads are ready to run there, so each gets a seventh of a core,
and one second of work on a single thread costs seven. Most of that work grew with the length of the takeover, and so made it longer.

| Where | What it did | Now |
|---|---|---|
| A survivor's lease thread, 70% of it | Once its term was over, it listed all its tenures ten times a second, to ask storage about them and to look for unfinished moves. That kept it from reading its renewal | The list is kept until a tenure changes, large questions do not overlap, and unfinished moves have a set of their own |
| The leader | It kept a move and two timers for each range, and went over them at each plan, tick and status. One plan granted all ranges, so nothing else began for 4.5 s | Grants need no move, and go 4,096 to a commit. A change has one timer |
| The leader | After a second it installed every guard too | It waits a second more for each 1,024 ranges that are open |
| Storage and its clients | Each install was a call, 1,024 were open at a time, and each was sent again after 2 s | 1,024 share a message, which has 6 s |
| Storage and its clients | While requests were slow, every loop of every server asked every replica who leads, 13 times a second | Not while the leader has answered a request in the last 400 ms |
| Backups | They dialled a dead owner again for each pause that they relayed | Once a second |

## Results

| Build, one run each | From the kill until the load had recovered, s |
|---|---|
| Before | 47 |
| Lists, timers, moves and dialling | 26 |
| And 8,192 installs open, each still a call | 30 |
| And shared messages, grants in rounds, longer waits, and backups' reads by G14 | 19 |

Three whole runs of the final code passed. Every range had an owner after 12.6, 12.3 and 12.0 s, and the longest outage of a key was 19.0, 24.2 and 15.8 s.
Outages are longer than the takeover, since hot keys then have a queue of writes, and some are already slow before the kill, while 16 cold JVMs share the cores.

An earlier whole run, before the change to probes, failed twice over. Three keys were slow from its second second on, which made outages of up to 34.9 s, though the takeover took 15.9.
And `cluster up` gave up on the restarted servers after two minutes, because evening out 50,000 ranges takes longer than that, and it took a moving range for one with no owner.
After 15 s it now ignores moves that are under 5 s old, so a stuck one still fails it.

## Options that we left

- **One token for a span of ranges.** A dead server's ranges lie apart, at the start and more so after moves, so spans are short.
- **A row for each guard.** Storage writes a tablet's whole list of guards with each entry that has an install, which was a fifth of its groups' thread. That needs a new format.
- **A higher priority for the lease's thread.** It needs a privilege that most servers lack.

## The map was late

Only the two servers of a move were sent its map at once, so after a takeover each heir learnt of the other heirs' ranges with its next renewal. Now all servers are sent it, after a millisecond for each of them.
`TakeoverTest` checks the map again, at its old limit.
