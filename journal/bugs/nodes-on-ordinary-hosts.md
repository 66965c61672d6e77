# Nodes that cannot work on an ordinary host

The first was found by a model that tested membership, the second by one that read others' bug reports. `HostsIT` runs every role under both at once.

## A locale with its own digits

Under `ar_SA` the Raft log named its files with Arabic digits, and then called them damaged. A new cluster never took a write.
One format call lacked a locale, but so did a dozen others, and so may any library's. Every node and command now sets the root locale when it starts.
A linked server leaves its application's locale alone, and names no files.

## A filter on calls to the scheduler

With systemd's `SystemCallFilter=~@resources`, every role was killed 5 s after it had become healthy, when it first set its threads' priorities.

| Option | Verdict |
|---|---|
| A setting that turns the priorities off | The default would still die |
| No priorities under any filter | Every container has a filter, and most allow these calls |
| A child process makes the calls first | Chosen. It runs only under a filter, off the path of the start |

A filter that kills leaves one dead child in the system's log at each start.
