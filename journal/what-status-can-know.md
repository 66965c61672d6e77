# What status can know

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: `ReportingTest`, `PlannersTest`, `AlertsIT`, `PostgresIT`, and single runs of real processes. The slow disk is tested with a scripted clock only.

## The problem

Faults on real clusters showed five things that `status`, `/health` and the alerts got wrong. A stopped database showed nothing. A cut between the controllers
and storage paged with "its keys are out" while nothing failed. A server whose lease had expired left the list. Slow disks went unnamed.
And a linked server's metrics lacked the label that every panel selects by.

The admin and placement protocols have no optional fields, and nodes must upgrade one at a time. So no existing message could grow.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who says that the database is down? | Each cache server and the leading controller, which look at it anyway. It is a line in a 200, since hits go on | A 503, which would take servers that still answer out of a load balancer |
| When are a group's keys "out"? | Only when a member that reports knows of no leader. With no word from any, the group is *unheard*, which has its own alert | Calling a silent group healthy: on an idle cluster nothing else would page |
| Where are expired servers kept? | Each controller reads them off its log, for an hour, and a new request lists them | The list of servers, which sharders and tools take to be those with leases. The replicated state, whose format would change |
| What is a slow disk? | The median of ten small synced writes, one a second, is over 100 ms | The log's own times, which say nothing on an idle node |
| How does a sharder follow changes? | The client polls `status` four times a second, and compares the map's epoch and the servers' states | A stream from the leader: a new protocol, which must also resume after each election, to save 250 ms |

A replica used to call itself healthy with no leader, so the one survivor of a group looked the same as one whose peers were only cut off from the controllers.
It now needs a leader for that.

## Stopping everything at once

A cache server that was stopped with its controllers waited 30 s for somebody to take its ranges. It now gives up after 5 s without a renewal, which outlasts an election,
or after 1 s if its lease has lapsed as well. It also gives up 5 s after its last release, since without storage no fence can end its lease.
With SIGTERM to all eight nodes of a cluster, the two cache servers ended after 2.4 and 2.8 s, and the last node after 3.5 s.
