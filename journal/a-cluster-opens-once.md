# A cluster opens once

The read-back now goes [piece by piece](a-load-in-pieces.md).

## The problem

`restore` closed a live cluster and reopened it, and `import` wrote into a live one. Scripts on real processes showed what that allowed in 0.3.2:

| Case | Result |
|---|---|
| A restore is paused, `--resume` finishes it, applications delete 100 keys, and the first run wakes | 69 and 96 keys came back |
| A key is deleted during an import, and its range moves | It came back |
| Two restores start together | In 1 try of 10, 26 reads saw up to 197 of 200 keys absent |
| A new cluster waits for its restore | A running gateway followed it in 6 s, and read a denial as absent |

[Three](bugs/a-half-restored-cluster-answers.md) [rounds](bugs/an-import-that-is-run-again.md) of [fixes](bugs/a-restore-outlives-an-accepted-loss.md) had each added a rule.
They could not succeed. Once storage has dropped a tombstone, a deleted key equals one that never was, so no condition on a loader's write can protect a delete.
And closing needs every server, lease and copy to hear of it, including those that cannot be reached.

## The rule

A loader founds the cluster closed. It opens once, and never closes. Loaders write only before that, and applications only after, so their writes never meet.
Knowledge that is out of date can now only say "closed", which is the safe side for applications. For a loader's write it is the unsafe side, and most of the design is about that.

**Where "closed" is recorded.**

| Option | Verdict |
|---|---|
| Only in the controllers' log | A recovery would open half a load. A copy of the controllers from before the opening would close the cluster again, and let a paused loader write |
| Hidden keys that exist while it is closed, as in 0.3.2 | Their absence means both "not yet written" and "opened", so that copy still cannot tell |
| Hidden keys that exist once it is open | Every existing cluster lacks them, and would be closed by its next recovery |
| A token that goes into storage at the opening, so that older copies halt | Some step is always last. A copy from between that token and the opening passes, unless there is a third state |
| Hidden keys that first name the source and then say "opened" | Chosen. The log's flag, with its old tag, is a cache of them. The value that 0.3.2 wrote reads as a source with no name, so a restore that it left half done stays closed, and can be finished |

**The order of the news.** A server that has not heard of the opening still takes a loader's writes. That is harmless while it keeps its ranges, since it also refuses applications there.
It must only never be *granted* a range on old news. Three things give that:

- The leader sends the news as it applies the entry, before any later grant.
- A welcome that no "closed" precedes in the same session means "open". In 0.3.2 a returning server got its grants first, and the news a round trip later.
- A leader whose log says "closed" grants nothing until it has read the marks. Our first idea was to refuse every session until then. On PostgreSQL that can deadlock: the marks cannot be read until the servers have reported, which they do in a session.

A server that has heard "open" ignores a later "closed". It starts a new life in a cluster that is created anew, so this cannot carry over.

**The last step.** The owner checks just before it gives a write its version, on the key's own loop, also for a write that joins another's commit. A check on arrival lets a waiting write land behind an application's delete.
A relayed write arrives under the relay's name, so a loader gets no relay.

**Two runs.** A lock with an owner needs a way to take it from a dead run, and a fence for the one that was only paused. Instead the first run names its source, by a conditional write, and other sources are refused.
Every run then writes the same values, so runs may overlap, and `--resume` with its wait of 30 s has nothing left to do. The cost: after a start with the wrong file, the folders must be emptied.

**The read-back** compares a count and a sum of SHA-256 hashes, so it needs no order and no memory, and serves a file as well as a backup. It can no longer name the key that differs.
A loss that an operator accepted during it used to go unnoticed. Now the run writes the marks again after its last key, and checks their versions last. Storage loses only a suffix of its writes, so such a loss takes a mark with it.
That is exact on PostgreSQL, which has one log. A storage group may hold none of the 64 marks, and its loss went unnoticed. But such a loss is only ever accepted in a recovery, so a recovery now writes every mark anew, under its fence.
The run's conditional write of "opened" then fails, at the last step. We first meant to drop the marks, and have the controllers refuse to open after a recovery. But "opened" must be in storage before they open,
and a later recovery could not tell a refused "opened" from an accepted one. The marks also name the source, so they stay.

## One check for a caller

The check for a restore was written in eight places, because a restore could begin while a read waited. A ninth was missing, in linked mode.
Since nothing closes, a read that may begin may end, and the later checks are deleted. `Permission.objectionTo` is the one check of a link, for openness and rights.

Linked mode asked *after* its lookups. That was right for a cluster that closes, and is wrong for one that opens: an absence found in half a load would count if the news came in between. It now asks first.

## What was deleted

The wait for read leases and for servers without a lease, the list of those servers, `--lost-servers-stopped`, the restore's token, the sleep of `--resume`, the two comparisons with the backup, `putIfNew`, and the import's check for existing keys.

## A recovery before the first mark

At first a recovery took storage with no mark for an open cluster. We knew that this was wrong between the founding and the loader's first write, took that for a moment, and wrote it into the manual.
A model that tested the change made the moment last, by keeping the cache servers down. The recovered cluster then said that every key was absent.

| Option | Verdict |
|---|---|
| A recovery that finds no key leaves the cluster closed | It would close an open cluster whose keys have all been deleted |
| The leader writes a mark as it founds | It needs a guard first, so a gap remains, and the marks can be lost |
| A bit in the cluster's id | PostgreSQL's schema gets its id before anybody has said open or closed |
| A cluster that is founded closed starts at token 2^38 or above | Chosen. A token is the first thing that storage gets, and every group has one. Storage with no token has never served, and is recovered closed |

Such a cluster has at least 2^37 tokens left, which is 18 years at 14,000 a minute. Any other needs as many to grow into that band, or over 500 recoveries. If it then loses its controllers, it needs one `--abandon`.
So does a loaded cluster that loses its controllers and every mark. Those are the only ways in which an open cluster closes.

The same model saw that the first "opened" mark went alone. A run that died there left the fact in one storage group. All 64 now go together.

## Tests

`model/loading.pml` holds, and fails with each of ten planted bugs. `LoadsTest` runs the shipped loader, servers and controllers under seeds, and catches eight.
One seed lost the controllers after storage had taken the id and before it had a group. `recover` then waits for good, since the nodes with data may only be down, and the folders must be emptied. The seeds now lose them no earlier than that.
`ClosedClusterTest` and `OpeningTest` hold the orders that seeds seldom hit. `ClosedClusterIT` and `HalfRestoredIT` use real processes, on both stores.

The scripts of the table above began by creating an open cluster, which a loader now refuses. We ran copies that leave the nodes unfounded instead, and that pause the first restore at its first report of progress.
The first such run failed: a loader that knew only the controllers asked for cache servers before one had joined. It now waits for owners.
The import's script could no longer delete during the run, so it deletes at the first answer, moves the range, and imports again.
