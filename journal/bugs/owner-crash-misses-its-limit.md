# `owner-crash` missed its 250 ms now and then

Found by the full test run: 260 ms on one build, 251 and 303 ms on another. **The test was replaced. The product still misses the limit without spare CPU time.**

## The trace

We sampled each thread's running and waiting time from `/proc`, every 40 to 100 ms, and printed the probes' latency around the kill. The machine was shared with builds and other clusters.
None of these runs is a failure of the test run itself, whose threads nobody has sampled.

| Cores, shared with | Threads waited, as a multiple of running | Median of all reads in the 2 s before the kill | Longest silence, from the end of the kill; from its start |
|---|---|---|---|
| 32, little | 0.06 over the run | not printed | 75 ms, and 110 in another run; not printed |
| 8, builds | 2 | 1 to 5 ms | 75; 121 ms |
| 5, builds | 5 to 6 | 53 to 83 ms | 147; 174 ms |
| 10, builds and a second cluster; two runs | 7 to 8 | 140 to 770 ms | 551 and 631; 571 and 677 ms |

- In the slow runs, the threads of the clients, the proxy, the backups and storage all wait for a core. We followed no single request.
- Reads through backups were as slow 2.5 s after the kill as 0.5 s after it. That rules out a first dial or the loading of classes, but not code that is still uncompiled.
- With cores to spare, the longest silence is not at the kill at all, but a random gap between one client's probes.
- The scenario takes 390 s of CPU in 66 s. Compilers have about 83 of them, the load and its linked server 56 more, and the proxy 50.
- The kill itself took 170 to 810 ms, and once 7.2 s, and the test began to count after it. So it was also more lenient than it said.

## The product's part

One rule added work under stress. A batch of version checks was given up after 100 ms, and each key became a read of a value. On slow storage that was every batch.
A batch now gets 100 ms and three times what the last took, up to 500 ms. `ReadsTest.storageThatStaysSlowIsAskedForVersionsAndNoValues` fails without that.

On another virtual machine of 32 cores, four of `verify owner-crash --short --seed 1` ran at a time, each confined to its own cores. We kept their figures and not their logs. The two builds took turns, three times each.

| After the first kill, ms | Before | With that change |
|---|---|---|
| Reads, 8 cores, nine runs | 78 to 163 | 67 to 98 |
| Reads, 5 cores, three runs | 122; 165; 375 | 138; 146; 171 |
| Writes, 8 cores | 2,569 to 3,394, three over 3,000 | 2,493 to 2,866 |
| Writes, 5 cores | 2,915; 3,143; 4,481 | 2,893; 3,093; 3,121 |

The host kept the first build's cores waiting longer in all three turns, so this shows no gain.

## The test

The limit is promised with spare CPU time, and the manual asks for eight cores to a scenario. The test run gave it whatever three cold neighbours left.

| Option | Verdict |
|---|---|
| A proxy with a thread for each link, which writes without its queue | From the start of the kill, 178 against 571 ms in one pair of starved runs, but 738 against 677 in another. It has 3,000 threads, and would change every scenario. Not kept |
| Strike only once the cluster has caught up | It would no longer test a cold cluster |
| Confine every scenario | [Rejected before](../a-starved-machine.md#four-scenarios-on-32-cores): it only eased them. [Done since](../a-test-run-in-lanes.md#confining-the-scenarios) |
| **Run this one alone, on eight cores, with further limits** | Chosen |

It has the same seed, load and first three faults at the same moments. It can no longer borrow idle cores. Silence also counts from before the strike.
The short form allowed every write 8 s. It now adds a pause and a cut that are held to the promised 3 s, and reports whether the first kill met 3 s.

A model that had not written the change judged the old test wrong in its conditions, and the new one an acceptable replacement, though no superset: a takeover that is slow only without spare CPU now passes.
In the version that it saw, the first kill's 3 s also decided the test run. It found that this version never brought a silent owner back before 9 s. The faults that are held to 3 s now end after 4 s.

## What the stricter test found, which is open

On eight cores, writes missed 3 s after the first kill in three of nine runs before the change above, and in none of nine with it. Since that shows no gain, we take the bug for open.
The lease takes up to 2 s and the fence's grace 0.6 s, which leaves 0.4 s. The later pauses and cuts took 2,298 to 2,814 ms in 48 cases. We timed no kill of a warm cluster, so coldness is only the likely cause.

`verify` reports the miss as a failure. We then marked that one line in `ScenariosIT`, which ends it as aborted and holds the same writes to 8 s, as it did before.
A second model judged that this eases our first version and not the release, and is allowed for an open bug. It also found seven places where this entry said more than the runs did, which are corrected.

| Way to gain slack | State |
|---|---|
| Find a timer in the rest | By reading, only the leases' check, every 50 ms |
| Expire a dead server's lease 600 ms early, so that the grace runs beside the term | Unsafe as it is: the holder already counts on that grace after its term (L10) |
| A term of 1.5 s | Not tried. It gains 500 ms, and takes ranges from servers that stall for less |
| A shorter grace | Storage would have less time to renew a lease, which is [too short already](a-starved-cluster-stays-out.md) |

## A held test

`ScenariosIT` shows the miss only by chance. `TakeoverTest.aCrashedOwnerIsReplacedWithinThreeSecondsThoughMessagesAreSlow` shows it in every run, and is expected to fail. It kills an owner at ten points between two renewals, while each message takes up to 200 ms. With up to 100 ms it passes, which `aCrashedOwnerIsReplacedWithinThreeSecondsIfMessagesTakeUpTo100Ms` requires.

The abort hid two things. A run that missed the limit printed the same as one that met it, so `bin/test-all` now names the miss in its summary.
And a leader that waited its full 6 s for a dead server would have been excused too. `TakeoverTest.aCrashedOwnerIsReplacedQuicklyThoughOtherServersHaveJustBeenLate` now fails then.

We considered a hard limit of 6 s in place of 8. But a leader that is new, or has just heard no server for a while, rightly waits that long, so the limit would have judged the host. Nor can the line carry a mark: it would fail the runs that meet the limit, as the last three did with 2.4 to 2.8 s.

## Expiry at the deadline

The leader looked at its leases every 50 ms, so a takeover began up to 50 ms after the term. The last look before a deadline now sets a timer for it. No term, grace or margin changed.
`TakeoverTest.aTakeoverFollowsTheEndOfTheLeaseAtOnceAndWaitsForNoTick` plays ten phases of that tick, and fails without the timer. We did not time real processes, where 25 ms on average are below the noise.

The worst case is now the term of 2 s, the grace of 0.6 s, and the messages. The scenario adds some of its own, since each of its probe keys is written only every 100 ms.
With messages of up to 200 ms, seed 1 then met the 3 s in all ten phases, and the marked test passed by luck. Both tests of slow messages now play five seeds, and the marked one fails again. So the bug stays open.

One way to more slack is left: expire at 1.75 s, and record the fence no sooner than the term and the grace after the last renewal. The takeover's messages would then run beside the term.
That changes L2's argument, and takes ranges from servers that stall for less. It is not built.
