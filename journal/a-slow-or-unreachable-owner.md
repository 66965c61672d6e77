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
