# Power loss, partitions and replacements on separate machines

**Partly not shipped.** What this entry says of commits after 7c8a25b4 describes the tree of 03daedd8, which was never released.

## The problem

A killed process keeps its page cache, and the fault proxy cuts only the links that it knows. Neither shows a missing `fsync`, or what a machine does when it returns to find itself replaced.

## The runs

Commit adeb2798, deployed as [deployment.md](../docs/deployment.md) says, with TLS. Three zones each had a controller, a storage node and a cache server, on virtual machines with 2 cores.
One machine did not start, so the second zone's controller shared its storage node's. Two machines ran `verify record`, at 500 queries and 130 writes a second together, while 500 ranges moved a minute.
A power loss dropped all that had not been synced. The faults followed a fixed schedule, and each run was made once.

| | Faults, in order |
|---|---|
| First run, 500 s | Power lost for 10 s: a storage node, a cache server, a controller. Cut off for 15 s: a storage node; a cache server together with one client machine; a machine that could only hear; a cache server that could only speak. Two controllers cut off in turn, for 10 s. A zone cut off with one client machine, for 15 s. Another zone cut off and without power for 45 s. All machines cut off, without power, and started again at once |
| Second run, 290 s | A storage node is cut off, an empty one takes its name at a new address, and the old one returns. A third then loses power, so that the newcomer's vote is needed. A cache server is paused, replaced under its name, and woken. A controller is cut off, replaced with `controllers add` and `remove`, and returns. Another then loses power |

| `verify check` | First run | Second run |
|---|---|---|
| Operations; acknowledged writes; keys read back from storage | 1,764,422; 77,963; 11,512 | 1,003,727; 45,311; 10,147 |
| Lost, stale, torn, or applied twice | 0 | 0 |
| Writes refused; of unknown outcome | 1,010; 98 | 0; 9 |
| The longest outage of a key | 17.1 s | 5.5 s |
| Moves completed; failed | 4,168; 25 | 2,418; 4 |

The old storage node and the old cache server each logged who has their name, and served nothing.

## What this does not show

- The two machines' histories are ordered only through each other's writes, to about 30 ms at the median. A staleness across machines that is shorter could pass. Within one machine the order is exact.
- The removed controller logs only that it is "without a leader". It does no harm, but does not say that it was removed.
- The load was light, so nothing here says how a lost zone feels at the peak. [zones.md](zones.md) has that.

## An hour with a fixed set of keys

The load of `verify chaos` creates keys all the time, so its disk cannot level off. A local cluster at 66b4f55a therefore ran `bench catalog --objects 10000 --rate 1500` for 62 minutes,
with 500 moves a minute and no faults, on a machine that was busy with builds. No read was stale, and nothing failed.

| The highest of three nodes, in each sixth of the hour | Memory, MB | Disk, MB |
|---|---|---|
| Cache server, with `memory` of 64 MiB | 305, 332, 331, 337, 340, 339 | |
| Storage node, with 200 MB of live data | 1,132, 1,100, 928, 935, 921, 921 | 1,516, 1,653, 1,615, 1,735, 1,633, 1,703 |
| Controller | 436, 437, 425, 444, 445, 410 | 26, 27, 27, 27, 25, 25 |

Both level off after the first ten minutes. Storage's disk does so at eight times this small data set.

## An hour of chaos, which failed

`verify chaos --for 60m` ran at adeb2798, with seed 897640, on a virtual machine with 8 cores. The five promises held for 17,424,676 answers and 789,142 acknowledged writes, and the longest outage was 25.6 s.
But the run failed in its last episode: the process of `LeasingClient` had ended with `OutOfMemoryError`, so its reads were never judged, and they are the ones that test a paused holder of leases.
That process keeps its whole history on the heap. We have not shown that this filled it, rather than a leak in the client.
The servers' memory, threads and open files were level. Storage's disk went from 262 to 749 MB, while keys were being created.

## A hundred servers, at cb8e7022

Four recorders ran for 170 s against 100 cache servers, 15 storage nodes and 10 GB. In turn, a cache server lost power, then all controllers did, a zone of three was cut off for 20 s, and all storage nodes lost power at once.
In 4.6 million operations nothing was lost, stale, doubled or torn. Promise 4 failed: around the last fault one key was out for 30.4 s. We have not traced that.
The recorders then took about ten minutes to read storage back, since each scans all of it.
