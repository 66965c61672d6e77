# A starved machine should cost time, not reads

**Partly outdated:** reads are now [admitted whole](admitting-whole-reads.md), and writers [take turns](turns-for-writers.md).

**Partly not shipped.** What this entry says of commits after 7c8a25b4 describes the tree of 03daedd8, which was never released.

## The problem

`verify rolling-restart` failed beside a build, with 38,814 keys refused as "far behind" before its first fault. On four of an 8-core virtual machine's cores
it lost about 200,000. Twelve cold JVMs then have some 70 threads ready to run, each waits ten times as long as it runs, and a quarter of a cache server's time is in the interpreter.
A hit takes 200 to 600 ms. Several rules took that for an overload of their own making, and made it one. We found them by reading, and by printing each second where slow queries' time went.

| Rule | On a starved machine | Now |
|---|---|---|
| Fewer reads get a place while they take over 100 ms | Every read did, so a client fell to 32 keys at a time | Fewer only when they are refused, or queue for a link |
| An overload is lasting if the line's pace says that a read would wait in vain | That was decided after 500 ms, at a cold server's pace | Only once a read has waited until too little time is left |
| Any read that waits in vain shows that | One with a timeout of 1 ms got all the others refused | Only one with a usual timeout |
| A slow server has two requests of 128 keys out, and a new map begins a new request | The window set the pace, and moves filled it with tiny requests | 512 keys, across maps |
| A server is silent after 140 ms | Reads went to backups, and so to storage | It gets four times its usual wait more, up to 1 s |
| `MissGate` stays closed while answers take 20 ms | It never opened again | While reads queue for storage |
| Storage's compilers run at nice 10 | The first compiler got a twentieth of the time that it waited | Only the second does |

## Snapshots that never ended

What then still failed were reads of several much-written keys, after nine rounds and more. A trace of their rounds showed keys changing every half second under a pause.
Writes were held as they arrived, and then let through together. Conditional ones commit one by one, so the burst outlasted the next pause.

Failed reads in the first 15 s or so of the load, one run each. Runs of one build differ severalfold.

| | 5 cores | 6 cores |
|---|---|---|
| The rules above | About 1,900 | About 800 |
| A pause lasts six commits, up to 1.6 s | About 800 | About 190 |
| The reader names its term, and pauses from its second round if it is slow | About 400 | 1 |
| And every pause holds a write just before storage | 35 | 0 |
| Only slow readers' pauses do | About 1,000, of which 787 in one client's line | 169 keys, in a whole run |

Holding every write before storage starved the writers: `contended` refused 430 writes while it warmed up, where it had refused none. Doing so only for slow readers left 215.
Opening `WriteGate` while little was at storage left 80, and giving writers a turn as long as their wait left 2. We kept the turn, and took the open gate out again (23636a8d):
beside a bulk load a light client's writes took 1.2 to 2.3 s with it, and 0.2 s without. `contended` was not run after that.

## Large writes

200 writers of 16 MiB sent 3.2 GB for the servers to drop, and on six cores 1 to 9 outcomes were unknown. Sending a large write only in the first third of its time did not help.
A write of over 1 MiB now asks for room first. None of those has been unknown in four runs since, on five to eight cores.

A client that stalls may have its link closed, and its next write was then unknown too. It now sends a ping first. `verify surplus` has its stalled readers write again to check that.
That check still failed in one of three starved runs: one write of 200 met a reset while it was being sent. We suspect that the server closed the link for a large reply that lay unread.

## Bulk loads

The benchmark gives a write 5 s, so the client refuses it after 2.5 s of waiting. With 2,000 writes open at cold storage the mean wait is already a second.
A refused write now goes next, and a link's window no longer halves. Neither ended the refusals: about 600 for `crowd`, and 2,800 to 3,500 for `contended`.

Letting a write wait for three quarters of its time left 800 and 620 to 1,800, but also 5 unknown outcomes at four times capacity, so it went (23636a8d).
With that rule and the client's default of 10 s, neither load had a refusal, and 250 of `contended`'s 60,000 writes took over 5 s. A full share of CPU for storage's second compiler changed little.

## Misses at four times capacity

`verify surplus --episode misses`, one run each, before the changes to pauses. Capacity is the better of two floods of 256 open reads, which understates it.

| | Answered, of capacity | Refused after, p50 and p99 |
|---|---|---|
| All processes on 8 cores | 104% | 25 ms, 1.8 s |
| Cache servers on 2 cores, clients on 3, the rest on 3 | 124% | 21 ms, 1.4 s |

Refusing did not show among a cache server's top frames. The measured time begins 7.5 s into the overload, so we take the p99 for the end of its onset, below. No longer run has confirmed that.

## What it costs, and what still fails

- A lasting overload is known only once reads have waited out their timeout. At four times capacity that takes 6 to 9 s, in which answers get ever slower and the client holds the line's keys and values.
  The line's pace alone cannot tell sooner, since a cold server's may be ten times that in a few seconds. So pace counts only once the first read has used two thirds of its time: a line that has by then
  grown three times as fast as it moved is given up. That restored `RetryWindowTest` (now the client's `AdmissionTest`)'s warm-ups of 5 and 6 s. It costs a cold server a third of the time that it had to speed up.
- On four cores the scenarios' load is simply more than a cold cluster can do. With the first compiler alone it took 12 s to catch up.
- `verify rolling-restart --short` still lost 169 keys on six cores, and 324 on eight beside twelve busy loops for 15 s. Those reads ran out of time, and none was refused.
- `verify overload --short` on six cores had an outage of 32.6 s. It keeps the cache servers from the controllers until those are ready, which was 27 s, since they took 17 s to start. Service returned 4 s later.
- `verify guard-loss --short` on six cores took 2.1 and 2.3 s for writes that it allows 2 s.

## Two hundred readers of 16 MiB on a slow machine

On one 8-core virtual machine, `surplus --short` failed its first check in 3 of 4 runs at 956d1b9a, and in 2 of 2 at a955ac1f. It passes on 32 cores.
Servers close links that have read nothing for half a second while their reply memory is short, and 200 clients on two threads can be that slow without being stalled. Their reads then end as `UNAVAILABLE` or `TIMEOUT`,
where the check requires an answer or `OVERLOADED`. We tried keeping an earlier refusal as the reason. That only renames some of the failures, so we did not keep it. [The cure](memory-for-replies.md#slow-readers) stops cutting off readers that are merely slow.

## Four scenarios on 32 cores

**Outdated:** every scenario [is now confined](a-test-run-in-lanes.md#confining-the-scenarios).

At c70fff4c, `owner-crash` failed beside `churn`, `guard-loss` and a starting `controller-outage`. After the kill, a client had no answer for 260 ms, where 250 are allowed. The run before had 112 ms.
**This is not fixed.** The history shows reads of up to 120 ms before the kill, and after it 100 to 600 ms for single keys and up to 3 s for reads of several, for at least 700 ms.
The cause may be the neighbours, or the takeover's own [compiling and backup reads](when-a-server-dies.md). We measured neither in that run.

We then held each scenario to eight cores of its own, with `taskset`. That alters a fault test's conditions after a failure, and is not plainly as strict (a model-labelled judgement), so it was not kept.
Its one run had `owner-crash` at 117 ms, but `rolling-restart` lost 3,478 keys to overload and timeouts, from 5.5 s into its load. (`owner-crash` alone was [confined later](bugs/owner-crash-misses-its-limit.md), with tighter limits.) So eight cores are not always enough for a cold cluster, and that scenario is the next to profile.

## `owner-crash` in 0.3.0

Alone on 8 cores it passed 6 times in 6, and twice in the full test run. Beside `surplus`, `overload` and `rolling-restart` on 32 cores, reads resumed 303 ms after the kill, against the limit of 250.
On a machine with two to six times more runnable threads than cores they took 366 to 579 ms. [a-cold-cluster.md](a-cold-cluster.md) has the cause.
