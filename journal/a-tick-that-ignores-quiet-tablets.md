# A tick that ignores quiet tablets

## The problem

Placement plans ten times a second, on the thread that also commits the marks for which writes wait when a voter lags. With 108 nodes and 27,648 tablets, one tick took several times its 100 ms.

## Causes and changes

| Cause | Change |
|---|---|
| For each replica, the search for a better node went through all nodes, and summed the group's tablets for each | It first looks at the emptiest node of each zone. An earlier trial of this alone gave 18.5 ms |
| Weights were summed several times a tick | They are summed when a report changes them (`GroupTablets`) |
| Each tablet was looked up in the directory, in case another group had a newer copy (G15) | Only after its own routes have changed, or the directory has replaced one of its group's routes |
| Each report listed all of a leader's tablets | It lists them after a split, a move or an election, and otherwise up to 16 changed sizes |

One revision number for the whole directory would have been simpler. But while a cluster rebalances it changes every tick, and all groups would be looked at again.
Sending only the tablets that have changed would have saved nothing under load, where every size changes between two reports. So sizes take turns, and are up to 3.2 s old in a group of 256 tablets.

A controller of 0.3.2 closes the link at a short report. The node then sends that controller whole ones for 20 s.

## Figures

The three planners on a settled plan, in ms of CPU for a tick, on a busy machine. The first row ran in turns. The short reports were not timed.

| Nodes, tablets | Before | After |
|---|---|---|
| 108, 27,648 | 233; 290; 372 | 2.8; 2.8; 3.0 |
| 108, 864 | | 1.9 |
| 108, 221,184 | | 1.8 |
| 432, 27,648 | | 9.9 |

A tick still grows with the nodes. The overview for operators still goes through all tablets, every 2 s.
