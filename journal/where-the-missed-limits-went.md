# Where the time of the missed limits went

Status: a record, of 298e35fa. Each figure is of one run unless it says otherwise.

Independent checks saw several limits missed, and kept no traces. We repeated their faults on eight cores of our own, and read each thread's running and waiting time from `/proc` twice a second.
A repeat shows a way to miss a limit. It does not prove that the first miss went that way.

| What was seen | What the repeat showed | State |
|---|---|---|
| 32.7 s with a storage leader's port closed | Starvation, and [that leader was elected again](bugs/a-leader-with-a-closed-port-is-elected-again.md) | That election is fixed. Starved nodes still miss the limit |
| 33 s after a single kill, on starved cores | We found no record of which node it was. A cache server's kill took 2.6 s | Not traced |
| 538 failed reads at the controllers' restart | None failed in three restarts, after 0.5, 6 and 15 s, with TLS and 500 moves a minute. The longest took 0.13 s | Not repeated |
| Reads that ended 3.7 s late | 2.6 s late, since the callers waited for a core | Traced, below |
| A paused owner's read of 2.8 s | 0.06 to 0.19 s, in three pauses | Open, below |
| Writes that resumed after 3.4 s | 2.8 s after a cold cluster's kill | [Open](bugs/owner-crash-misses-its-limit.md#a-held-test) |
| A cold cluster refuses writes | [Equal writers starve each other](bugs/equal-writers-starve-each-other.md) | Open |
| A scenario's slow first reads | All cores are busy | Traced, below |

## The controllers' restart

Three starting controllers took 4 to 5 cores for 4 s. The run that lost 538 reads had five cores for everything, so starvation is the likely cause.

## Late timeouts

After all nodes were killed and started, an application with six clients had about 400 reads end over 0.25 s late, and up to 2.6 s. All of those ended within three seconds. Its failed reads before and after were at most 0.11 s late.

It calls on virtual threads, with three carriers. In those seconds the carriers were never idle: they ran for 0.22, 0.44 and 0.71 s, and waited for a core for 3.0, 3.0 and 2.2 s. The starting nodes had the cores.
A blocking call times its own wait, so it needs nothing but a turn to run. We changed nothing.

## A paused owner

While most servers say that they are behind, a client takes one for silent only after twice as long as the others have lately been quiet, or after 100 ticks. That is 2 s, and more if the client's own ticks are late.
The rule keeps a starved fleet's reads off storage. It could explain 2.8 s on five cores. `StallTest.aPausedOwnersReadsResumeThoughEveryServerHasJustBeenLate` shows the missed limit, and is expected to fail. We tried no fix.

## The cold start

`verify churn --short --for 10s`:

| Cores | Threads waiting for a core, at the peak | Median read over 100 ms for | Longest read | Failed keys |
|---|---|---|---|---|
| 8 | 36 | 1.1 s | 1.1 s | 0 |
| 4 | 46 | 11.6 s | The timeout | 26 |

On eight cores, the first 3.5 s of the load took about 25 s of CPU. The compilers had a third of it, and the cache servers' loops a sixth. Those loops, the clients' and the proxy's carriers each waited about four times as long as they ran.
We found no timer or lock in it. A slow host can still fail these scenarios, and the cure is less work at the start.
