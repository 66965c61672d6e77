# Reads that wait for a commit

## The problem

On `hot-key` that key's read p99 was 70 ms, and on `contended` the query p99 was 73 ms, where storage alone commits
in 8. A read of a key that is being written waits for that commit (C5), so 8 is what we expected.

We put timers into a scratch build: on each commit, recall and storage read, on each waiting reader, and on a timer's
lateness in every loop, with the kernel's run-queue time beside it. All runs had 8 cores (2 for the servers, 2 for the
clients, 4 for storage and controllers) and 20,000 objects. The host was shared, and the same work cost up to twice as
much CPU from one minute to the next. So trust the counts, and comparisons inside one run.

## What the 70 ms were made of

| Part, at 24,000 reads/s of the hot key | p99 in a typical second | Cause |
|---|---|---|
| The owner's loop running late | 15 to 55 ms | Each commit freed about 200 readers, and each was sent its own 20 KB |
| The commit, as the owner saw it | 30 to 60 ms | Its reply stood behind those sends. Storage, on 4 cores, was short of CPU too |
| A reader's wait | 50 to 70 ms | After 25 ms it gave up on the commit, and queued for storage's next round |

Each part fed the next: a late loop made commits look longer, and a longer commit freed more readers.

## Options

| Option | Outcome |
|---|---|
| Serve the old value until the commit returns | Not built. Storage shows the new value to a backup read before the owner hears of it, so a later hit could go back in time. |
| One request for a key at a time in each client, with later readers in the next | Not built. The key is marked again at once, so those readers would wait for two commits. |
| Tell the client how long the server held the request, so that later readers can share its answer | Not built. Whoever began in the last round trip still waits for two commits, and one more rule would rest on clocks. |
| Every reader still asks, and one frame for each link carries the value once | **Kept.** The loop's lateness fell to 1 to 10 ms. It needed version 2 of the protocol, and no new rule. |
| A reader of a stalled write takes the commit or storage's answer, whichever is first | **Kept.** With the row above alone, a wait's p99 was still 60 ms where the commit's was 33. |

## Wrong guesses about `contended`

- **The write path.** It is about 6% of a flooded server. Writes that queue on a key already commit as one.
- **Recalls delaying writes.** A recall took 0.5 ms at the median, and hits go on meanwhile.
- **Pacing in the kernel.** This host uses BBR, and one link in 116 was held to 220 Mbit/s with 68 KB unsent. With Reno
  the p99 was 91 ms against 97.

Its worst p99s come from single bad seconds, in which a server's loop runs 40 to 70 ms late and has only part of a core. We suspect the
drifting hot set, which now and then puts a value of several hundred KB on top, but did not catch it in the act. The one run in which we
counted large values had no such half second, and a p99 of 19 ms.

## What `contended` did waste

**Leases.** Each new copy got one on trust. With 100 clients that made 1,800 recalls a second at each server, beside
6,500 read requests, for about four local reads each. A recall is two packets of its own, while a local read only
takes one key out of a request that leaves anyway. In one flood each, `--copies revalidate` reached 0.99 times Valkey's
queries per core, and `both` 0.82.

The owner cannot judge this, since it never sees a local read, and one key tells its client nothing before it has
changed a few times. All of a client's keys together do. So a client now keeps one account of local reads against
recalls, and gives no lease on trust while that is in debt. (It has been [removed since](snapshots-by-ages.md#what-was-removed).)

**The map.** Every move was pushed to every client, often by both servers, and each client then asked again: a burst of
100 sends for each move, and about a tenth of all packets. While moves follow each other within a second, a client
now asks for the change along with its next call. The price is a redirect for a client that touches the moved
range first.

## Before and after

`--objects 20000 --warm-up 20s --duration 12s`, with storage on disk. The second figure of each pair is from a traced run, which for `contended` lasted 25 s.

| | Before | After |
|---|---|---|
| `hot-key --rate 30000`, that key's p99, ms | 42; 71 | 16; 21 |
| `contended --rate 7000`, query p99, ms | 136 | 119; 19 |
| The same, queries/s per core | 2,970 | 3,530; 3,130 |

On a machine to itself, with 40,000 objects and 36,000 reads/s of the key, three runs of each commit in turn gave that key a p99 of
182, 16 and 51 ms before (e677f30), and 14, 11 and 13 after (bc7b0da). Beside another benchmark on a host short of CPU, the new code gave 70 to 254.

In each of the traced `hot-key` run's 11 seconds, a reader's p99 wait at the owner was within 0.1 ms of the commit's, or below it. The commit
itself took 12 to 37 ms, since storage had 4 cores.

Flooded, with storage in memory, `contended` reached 1.02, 0.99 and 0.81 times Valkey's queries per core in three rounds, and 0.71 in a traced one
with a tenth of the recalls. So the account's gain is not proven beyond the noise. What remains is that 93% of the reads move their
bytes, as all of Valkey's do, and a quarter of them wait for a commit. The client also spends about a fifth of its time on copies that hardly help.
