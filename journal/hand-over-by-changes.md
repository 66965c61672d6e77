# A hand-over costs what changed

## The problem

The new owner had storage confirm the version of every copied entry, and scanned storage for its range's keys. With
20 million keys, moves alone gave storage 15 times the users' load. A copy also stopped at 256 MiB.

## Options

The old owner was the only writer, so it knows what changed. The question is how the new owner learns that nobody
came between them.

| Proof | Judgement |
|---|---|
| The controller names the previous token in the grant | No change to storage. But it knows nothing of lost guards or of a restored database, so each would need a rule of its own. Not built. |
| **The install names the guard that it replaced** | One more field on both stores. Lost guards, a new life of the database, an owner in between and a repeated install all give another token, and fall back on version checks with no special case. |

| When to copy | Judgement |
|---|---|
| Only after the release | The old owner need name nothing, but the hottest keys would arrive a round trip late. Not built. |
| **At any time, with a log of written keys at both ends** | The new owner's log is needed either way: a late page must not undo its own write. |

Each hint carries the id of the tenure that it was an entry of, so the old owner checks nothing while it sends. The new
owner adopts a hint by changing eight bytes, on its first read or in a sweep of 256 entries a turn. The sets of existing
keys travel in the same answer, up to 2 MiB, which is at least 200,000 keys.

## Measurements

`permissions` with 1,000,000 records, two cache servers, 8,000 queries a second and 500 moves a minute for 20 s, on an
8-core virtual machine. One run each; these are counts.

| | Versions checked | Keys scanned in storage | Entries adopted |
|---|---|---|---|
| Before | 186,477 | 185,856 | |
| After | 6 | 0 | 172,257 |

With `catalog` in four ranges of 500 MB and six moves a minute, one run each, storage reads per read fell from 0.0115 to 0.0051, and query
p99 from 29 to 22 ms. The p99.9 rose from 56 to 131 ms. Such a range is served while it is still being copied, so it misses for a while.
Holding the move until the copy is done is the next thing to try.

## What is worth moving

On `catalog` even the coldest of 100,000 objects is read every ten seconds, so leaving any behind costs a miss. The budget
is therefore the server's memory. Only entries that were never read since they were made stay behind, once seven eighths
of the memory are taken.

A value is still copied to the heap on its way in. With six times the usual moves, decoding and storing pages were under
8% of a server's samples, so we left that.

## What the tests found

`ownership.pml` holds with the rule, and catches four planted bugs. The simulation catches three.

One seed later showed an older fault. A fill that returned after the lease had run out took its age from the tenure,
although the next owner had just written the value. The entry was never a hit, but a backup read of the same version
reused its age, and a snapshot was torn. Such a fill now has no age.
