# A slow or unreachable owner

## A second read

A client turned to the backup only after 140 ms of silence. So an owner that froze for 100 ms cost each of its readers that long.

| Option | Why not, or why |
|---|---|
| A timer for each read, at the recent 95th percentile | Every read would pay for a timer, and one in twenty for a read of storage, when nothing is wrong |
| Lower the limit for silence | Silence also holds writes back, and moves all of an owner's reads to storage with no budget |
| **A look at the oldest unanswered read on the tick that the client has anyway** | One comparison a tick and one a key. It notices after 20 to 40 ms |

Once an owner is slow, new reads go to both at once. Otherwise a second round of a snapshot would wait for another tick, and a backup's first answer
for a key has no age, so there often is one. The owner stays responsible: a backup's refusal is forgotten.

Three things keep it from feeding an overload. The backup must have been four times quicker than this wait, which is false when all servers are behind.
Only one key in twenty is asked twice. And a client whose own tick came late asks nobody twice; an existing test caught our first version blaming the server for its own pause.


`bench catalog --objects 50000 --server-cores 8 --no-pin --fault slow-cache` on an 8-core virtual machine freezes one server for 100 ms of each 500. One run each, of builds
that differ in other ways too:

| Query p99 before and through, ms | All queries | Those that avoid the slow server |
|---|---|---|
| 16,000 queries/s, no second reads | 5.3, 93 | 5.0, 5.9 |
| 16,000, with them | 22, 50 | 16, 27 |
| 32,000, with them, before late versions were used | 25, 81 | 24, 42 |

So they about halve the tail, and where storage shares the cores the other ranges may pay for it. The second row's start is noise: the step before it had 5.7 ms.
In `verify owner-crash`, reads of a paused or cut-off owner resumed in under 70 ms; they had taken up to 165.

## Two hot keys on an owner that one client cannot reach

That client reads both keys through backups, while other clients go on writing them. Its snapshot needs a pause of those writes (S5), and it could not ask for one.

- **Let the backup read both keys as of one instant.** Storage can do that only for one position.
- **Let the backup forward the read to the owner.** Grants and recalls would have to cross two links in order (R3).
- **Let the backup forward the pause.** A pause promises nothing, so a relay that loses one cannot make an answer wrong.

We built the last. Each relayed client gets its own link to the owner, so the owner's limits for one link still hold. If the backup cannot reach the owner either,
the read can still fail until the range moves (L8).

## Slow is not unreachable

The controllers took every read at a backup for a complaint against the owner (L8). So second reads, and stalls of 140 ms, could bar a cold newcomer for 30 s, which made it colder.
A flag on second reads would have left the stalls. A client now complains in a message of its own, and only of an owner that has said nothing for a second.

On 12 cache machines whose compilers kept stalling them, second reads and short silences sent 3 to 9% of all keys to storage. Second reads now have a second allowance, of one key in 200,
for those that do not win or that come while more than a few servers are slow.

## An owner that answers pings and nothing else

An owner that lost only storage held its misses for up to 9 s: each waited out the store's patience, and some were then shed as overload, which sends a client back to the same owner.

| Option | Why not, or why |
|---|---|
| Second reads for any read that is open for long | They are rationed, and a reader of cold keys has only misses |
| A store that fails quickly | Conditional writes and backups would fail too during each election, and then back off for up to twice its length |
| **The owner refuses its misses once none has been answered for half a second** | Built (`StalledMisses`). If storage itself is down, the reads only wait at the backup instead |

The first version watched only ranges that the server still served. On real processes most reads then took 0.5 s at worst, but those that came between the release, or the lease's end, and the
next map still took 4.5 s. That was also the 4.7 s which an audit had seen and nobody had explained. A fifth of the reads in that
gap still hung, until a server that has been stalled for 2 s also refused as a backup. We did not find what led them there. The longest read of `verify owner-crash` is now 0.57 s.
