# Restarting everything, and running short of CPU

## The problem

No range may be out for more than 30 s. After all processes were killed, full `chaos` runs had outages of 24 to 30 s.
On a 32-core machine that was overloaded with other work, some short forms failed outright. Nothing was ever stale,
lost, late or applied twice.

| Load average | Scenario | Result |
|---|---|---|
| up to 260 | `traps` | 52 s out. A linked server lost its lease for not releasing a range. |
| up to 260 | `rolling-restart` | 34 s out, with reads timing out from the first second. |
| up to 260 | `guard-loss` on PostgreSQL | Writes resumed after 3.2 s, and the share of hits fell. |
| up to 300 | `traps`, `chaos`, `rolling-restart` | 86, 85 and 128 s out. Each got about three cores. |

## Starvation, or a backlog that feeds itself?

The load retries every key that fails or is slow, so it might have kept the cluster down by itself. We counted the
histories in steps of 2 s. At the worst, reads rose by 60%, and writes to six times their rate for a few seconds. Each
backlog drained unaided while the retries went on. Even with no fault, the median read took 30 to 500 ms. So the cause
was starvation. The longest tails were the hottest keys' writes, which queue when one commit takes over 100 ms.

Two things did make a bad time worse, and are fixed. We did not measure either fix on its own.

- **Evening out storage's leaders.** One group went through nine terms in a minute. A transfer stopped its writes, timed
  out or left a leader that was soon deposed, and was ordered again. Repeated transfers now back off.
- **Held writes.** A cache server looked at all of them again for each range that it gained, which is quadratic when
  hundreds arrive at once. One look now serves them all. We suspect, but did not show, that this delayed the linked
  server's release.

## Where the time goes

We killed all nine nodes twice in each run, under the usual load and 500 moves a minute, on eight cores.

| Step | Cores shared with other work | Quiet cores, after the changes |
|---|---|---|
| JVMs start | 11 s | 3 s |
| Replicas confirm that their disks are current (G9) | 1.5 s | 0.4 s |
| The controllers elect a leader | 2.9 s, with a split vote | 0.7 s |
| The dead servers' leases get a full term (L3) | 6.7 s | 6.0 s |
| Grants, guards and the backlog | 6 s | 1.6 s |
| Longest outage | 28.3 s | 11.7 s; 13.3 s in a second run |

Most of that difference is the machine: on the same quiet cores, the code from before took 14.3 s, in one run.
And after the changes, seven minutes of `chaos --seed 912` on shared cores, at a load average of 55 to 65, still had an
outage of 23.3 s. In its slower restart the JVMs took 6 s, and the controllers 4 s to elect and apply their log.

We had suspected the protocol: admission, reprieves, or a second term for the old leases. None of these showed. All but
one lease term is the CPU of cold JVMs, and the compilers took about half of it. So we measured the CPU that a lone
controller uses until it leads, in one or two starts each, on a busy machine.

| JVM options | CPU | |
|---|---|---|
| None | 4.0 s | |
| Two compiler threads | 3.5 s | |
| The quick compiler only | 2.4 s | Slow for good. |
| Optimize after 10 times the calls | 2.7 s | |
| **Optimize after 3 times the calls** | **2.5 s** | Chosen. Hot code takes longer to reach full speed; we did not measure how much. |
| A class archive | 2.9 s | Needs a rehearsal of every role after each build. |
| **The last two together** | **1.8 s** | Chosen. |

The launcher now makes that archive from a rehearsal: one node of each role in one process, with TLS. It takes 6 to 8 s after
each build. We started all nine nodes at once on four cores, and waited for their leaders, twice each:

| | Time | CPU |
|---|---|---|
| No archive | 6.1, 6.7 s | 23.8, 26.2 s |
| **A class archive** | **4.9, 5.0 s** | **19.2, 19.5 s** |
| JDK 25's ahead-of-time cache | 5.8, 6.0 s | 22.7, 23.3 s |
| The archive, and five times the calls before the quick compiler (once) | 5.2 s | 18.6 s |

Of what is left, the compilers take 27%, deriving codecs 12%, the command line 12%, and unpacking RocksDB 3%.

The other cost was the controllers' log, of which a restart replayed up to 128 MiB
([ten-times-the-data.md](ten-times-the-data.md)). After 10,000 moves we killed all nine nodes on four cores, three times,
and timed `cluster up` and a `put`. That took 25.3 to 28.9 s before these two changes, and 16.7 to 20.2 s after. Other work
may have shared the cores during the slower runs. From admission to a leader took the controllers 3.7 s before, and 0.3 to 1.2 s after.

## On exactly three cores

We then ran the scenarios on three cores of their own, before the class archive. With no fault, the cluster, the load
and the proxy used 2.85 of them.

| Run | Longest outage | Where the time went |
|---|---|---|
| `chaos --seed 912 --for 5m` | 33.8 s, after all nine were killed | 21 s until the controllers had started and elected, 6.7 s of lease, 5 s of backlog |
| `traps --short --seed 21` | 58.8 s, after storage and the caches were killed | 34 s until storage led, then 24 s of backlog |

Cores are shared out by thread. While six JVMs started, each one's main thread got 0.13 of a core, and the waiting
clients, the linked server and the proxy took half of all three. Their profile is flat: sweeps for deadlines, new routes
for parked reads, and timers. We found no loop in the control plane, only no spare CPU to start with or to catch up.

But the same run showed a fault of design. An owner that was cut off from storage was found out in 6 s, and then took up
to 16 s more to get round. It was emptied like a drained server, 16 moves at a time, although its ranges were out of
service meanwhile. So the outage grew with its ranges and with the time of a move. In a simulation with 6,667 ranges and
delays of up to 50 ms, 5,591 were still waiting after 12 s. At 1,024 moves at a time, none is.

With that fix, the archive and other changes of the same day, we ran both once more, side by side on three cores each.
`traps` passed, with 20.3 s. `chaos` got far enough for a second blackout, and failed with 49.5 s: 21 s until the
controllers led, 7 s of lease, and 21 s until a hot key's writes took under a second again. Storage evened out its leaders
twice in that backlog, for 1.5 to 2 s each. So on three cores the bound still does not hold.

## What we left

- The term could overlap the election, if each voter told the new leader when it last heard from an old one. That
  changes L3 for a gain of one to four seconds.
- A server that returns under the same name and address could end its forerunner's lease at once, which saves 6 s. But
  an address does not prove that the old process is dead, so we wait.
- One run, on cores of half the speed, had an outage of 29.9 s, though its slowest restart took 25.6 s. That restart
  came 0.2 s after a paused storage node was resumed, so a write that was already slow probably spanned both faults.
  Its history was not kept.

## Scheduling the tests

A young cluster with its proxy and load keeps six or seven cores busy, twice what we had guessed from starved runs.
Maven would also have run three other test clusters beside the four scenarios. Now they run after
the other tests, longest first, and start 12 s apart. No limit, load or seed changed. The first such run on a quiet
machine passed all 13 in 270 s, with the CPU about 80% busy.
