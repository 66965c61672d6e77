# What a dead server costs the others

## The problem

With one of three servers killed, the p99 of queries that touch none of its ranges rose from 1.6 to 10 ms. The aim is
that it at most doubles. For the 6 s of the lease, the survivors answer a third of all keys as backups (C2).

The runs here are `catalog --kill-cache --server-cores 3 --objects 20000` with 50 or 100 writes a second, on 8 cores of a
shared host, which left storage and the controllers 3. Each is a single run, with the timers described in
[waiting-for-a-commit.md](waiting-for-a-commit.md).

## First, the dead server's own keys

At 10,000 queries/s every round of backup reads fetched the whole value again, 3,000 a second at each survivor, and that was all
that storage could give. Hot keys queued behind cold ones, reads were shed after 250 ms, and the retries nearly tripled the requests.

A backup now keeps what it reads as a hint, and asks storage only for versions, in batches. A client's own copy is confirmed
with no value at all. Nothing new is trusted: hand-over and revalidation already rest on a version naming one value.

| At 10,000 queries/s, in the fifth second | Whole values | Versions |
|---|---|---|
| Values read from storage, a second and survivor | 2,800 | 300 |
| Median wait of a backup read | 240 ms | 12 ms |
| p99 of all queries over the 12 s | 1,350 ms | 280 and 550 ms |
| p99 of the other ranges, before and after | 1.7 and 17 ms | 3.9 and 18; 2.6 and 29 ms |

A batch is as slow as its slowest group, so after 100 ms its keys are read one by one. Batches left at least 1 ms apart;
[a-short-lease-without-storms.md](a-short-lease-without-storms.md) says why that is now 5 ms.

## Then the other ranges, which this did not help

| At 5,000 queries/s | Other ranges' p99 before and after, ms | Stalls of over 1.5 ms a second, from the loop's own work |
|---|---|---|
| Whole values | 1.0, 7.7 | not traced |
| Versions, each batch answered at once | 1.2, 7.5; 1.5, 11 | 20 to 30 |
| The same, with a heap taken in advance and the compiler at low priority | 2.1, 14 | 30 to 50 |
| A few keys a turn, and more if the turn was long (**kept**) | 1.0, 9.6 | 3 to 13 |
| The same with no optimizing compiler, at 4,000 queries/s | 1.1, 6.6 | 2 to 6 |

A fixed 16 keys a turn was our first try. On an overloaded loop, whose turns took 40 ms, it starved the backup reads, and 2,000 operations failed.

What is left is not in the loops' own work:

- **The first second.** Clients and servers run code that they have never run, and stall for 10 to 25 ms. That alone is near 1% of the step.
- **The compiler** then takes 15 to 35% of a core in each survivor for five seconds, on the loops' cores. Without it, a loop's lateness stays near 1.4 ms.
- **Load.** A survivor's loop goes from a quarter busy to over half, since the dead server's read leases are gone too. With three servers that is
  inherent. With a hundred, each would take a hundredth.

We tried to get the loops past the compiler with scheduler slices of 0.3 ms, switched on and off at random each second within one
run. One run showed a gain (the mean p99 of a first reply went from 4.1 to 3.4 ms) and a second showed none (1.1 against 0.9 and 1.3), so it is left out.

## Moves do not hold up a loop

We suspected hand-over and the listing of keys. Timed in CPU time, with 40,000 objects, their longest task in 11 s of moves took 1.9 ms, and most
stayed under 0.5 ms. A read that falls between release and install does wait for storage, but such reads were under one in a thousand.
Yet moves do cost the tail on 8 cores: one pair of `catalog` runs at 10,000 queries/s had a p99 of 16 ms with them and 3.5 without. They nearly double the
controllers' CPU, on cores that storage had already filled, and keep the servers' compilers at work. We did not separate those two from the host's noise.

## One of eight, traced again

One run had taken the other ranges' p99 from 40 to 1,704 ms, and we suspected a regression. We did not see that again, and found no single cause.
These runs are `bench catalog --objects 20000 --server-cores 8 --no-pin --fault kill-cache --rate 7500` on an 8-core virtual machine, which is about 70% of its highest load.

| Each figure is one run | Other ranges' p99 before and through, ms |
|---|---|
| Before any change; the same with 50,000 objects | 11, 119; 23, 160 |
| Backups read by storage's lease (G14), and dial a dead owner once a second (**kept**) | 11, 109; 12, 158; 9.7, 76; 124, 85 |
| The same at 3,000 queries/s | 1.1, 58 |
| The same, paused and not killed | 6.8, 58 |
| No loop pinned, and no compiler lowered | 3.1, 52 |
| No compiled code thrown away for a new branch (`-XX:PerMethodTrapLimit=0`) | 4.7, 49 |
| One key in 200 always read through its backup, to keep that code warm | 11, 74 |

So it still rises seven to seventeen times at that load, but for one run with a noisy start. Nothing that we tried cures that, and the kept changes show no gain beyond the noise. The machine does not stall at the kill. Queries are slow for the whole 2.7 s of the takeover, and well again within 200 ms of its end.
In that time the cores go from 77% busy to 96%, and the clients' loops wait nearly three times as long as they run. Of the added work, about 1.3 cores are the compilers of eleven JVMs, and about 0.7 are the reads through backups.
Receipts, `StalledMisses` and the scans of keys are not among the top frames. A full machine is not the whole cause, though: the run at 3,000 queries/s, which we did not trace, was nearly as slow.
Compiling does not shrink with the load, so it is the first suspect there too. Tracing that run, with servers on cores of their own, is the next step.
