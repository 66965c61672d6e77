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

The bad seconds were those in which the drifting hot set put a very large value on top, while the host was slow. Both
loops were then saturated, and the wait was a plain queue.

## What `contended` did waste

**Leases.** Each new copy got one on trust. With 100 clients that made 1,800 recalls a second at each server, beside
6,500 read requests, for about four local reads each. A recall is two packets of its own, while a local read only
takes one key out of a request that leaves anyway. In one flood each, `--copies revalidate` reached 0.99 times Valkey's
queries per core, and `both` 0.82.

The owner cannot judge this, since it never sees a local read, and one key tells its client nothing before it has
changed a few times. All of a client's keys together do. So a client now keeps one account of local reads against
recalls, and gives no lease on trust while that is in debt.

**The map.** Every move was pushed to every client, often by both servers, and each client then asked again: a burst of
100 sends for each move, and about a tenth of all packets. While moves follow each other within a second, a client
now asks for the change along with its next call. The price is a redirect for a client that touches the moved
range first.

