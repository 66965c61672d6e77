# Committing a pipeline's writes together

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: `WriteGroupTest`, and the timings below.

## The problem

A connection committed one write at a time, so 1,000 pipelined `SET`s took 1.5 s, against 16 ms on Valkey with fsync. The order cannot be given up:
`DEL acl:bob` must take effect before the `SET doc secret` that follows it ([gateway.md](gateway.md#order-within-a-connection)).

## Options

| Option | Verdict |
|---|---|
| Send all writes at once, and answer in order | Two owners commit in either order. Rejected |
| Prepare on every owner, then commit in order | It would help untagged keys too, but it is a distributed transaction. Rejected |
| Run the writes as a transaction (`Execution`), over a snapshot | One piece of logic less. But a `DEL` or `SETNX` would fetch the old value, and a busy key could starve a write that never loses a race when it runs alone |
| One batch for a run of writes under one tag, with their conditions as checks | Chosen. One instant for all of them is an order that nobody can tell from the one sent |

## What makes the replies differ

A batch is not quite a sequence, and each difference ends a run:

- All its keys get one version. `RF.CAS k 0 editor` and then `SET k none` in one batch would give the first a version that stands for the second's value, and a later
  `RF.CAS` with it would undo the revocation.
- Checks and the list of removed keys describe the state before the batch. So only plain `SET`s and `MSET`s may repeat a key.
- One failed check stops everything. To take out only the failed command and try again costs a round trip and the whole batch's bytes for each failure, which is
  quadratic for 1,000 `SETNX`s of existing keys. After one failure the run's conditional writes therefore go one by one, for one commit more than before.

`WriteGroupTest` compares 500 random pipelines with the same commands sent singly.

A write used to start as soon as it was parsed, when nothing was yet behind it. It now starts at the end of the socket's read, which adds no wait.

## Results

A pipeline of 1,000 `SET`s from one Python socket, to a local cluster with three storage nodes. The two builds took three turns each, on a machine so busy that a
commit took 4 to 9 ms. Each cell gives the turns' medians.

| Keys, and values | 7c8a25b4 | Now |
|---|---|---|
| One tag, 100 B | 8,610; 5,274; 3,588 ms | 42; 21; 18 ms |
| One tag, 1 KB | 6,483; 4,891; 3,518 ms | 52; 32; 24 ms |
| No tag, 100 B | 9,540; 5,209; 3,922 ms | 6,199; 4,839; 4,167 ms |

Eight connections then sent pipelines over two tags each for a minute, while ranges moved, a cache server and a storage node were killed, another server was paused and the gateway was restarted four times.
Of 11,470 snapshots beside 212,520 acknowledged writes, none was stale, showed a write without the acknowledged one before it, or showed one that had been refused or left unanswered.
