# Simulating the shipped classes, with an oracle inside storage

## The problem

The dangerous states are narrow: a fill in flight while a write commits, on a server whose lease has a
few milliseconds left. Real processes reach one of them in an hour, if ever, and cannot do it again.

## Choices

**Check states, not only histories.** A history check sees a stale entry only if a client happens to read
it before the next write replaces it, and cannot see a late write at all when its outcome was unknown. We
wrap storage's state machine instead, and on every commit look into every cache server, paused ones
included. The history check stays, for the clients' own copies.

**Fail as TCP fails.** Dropping and reordering single messages would test a network that we do not run
on, and would break rules such as R3 that rightly rely on order. Connections stall, and break with their
tail lost. Repeats are added one level up, as late copies of writes and installs.

**A stand-in for Raft.** JRaft has its own threads and timers, so it cannot be made deterministic. The
stand-in does what our interface permits at its worst: doubtful submissions that may commit, and deposed
leaders that do not know. The price is that G9 and JRaft itself are tested only on real processes.

**A subset of faults per seed.** With every fault on at once the cluster would spend its time down, and
writes would seldom reach storage.

**Bugs are planted by rewriting bytecode.** A flag or an overridable method would be a switch that a
deployed node could reach. The JDK's class-file API replaces one method's body in a private class loader.
If the method is renamed, the test fails rather than passing on nothing.

## Numbers

A seed costs about 0.2 s of one core. Each of seven planted bugs was caught within 2 to 10 s on a busy
machine, class loading included.

## What surprised us

The first 2,000 seeds all passed, which proves little until the planted bugs fail. They did. But a test
that counts what the seeds reach showed one eviction in 500 seeds: we had guessed that a dozen values of
200 KB would overflow 1 MiB, and forgot that they are spread over several servers and loops. Bulky seeds
now have 60 keys.

## What 102,500 seeds found

Eleven seeds failed at commit 9d5ead9, none on safety. We guessed that placement was stuck after member
changes. It was not: a dump of the final state showed placement's plan and every live group in order.

**Two drains at once left no server** (seeds 12238, 16043, 35729, 45918, 53522, 89501, 91258). The
controller refuses to drain the last server, but it checked before committing. Two requests that arrived
together each counted on the other's server. Both were drained, and vacant ranges never got an owner. The
simulation reaches this because a drain is still being retried when its undrain has been answered. We left
that in, since operators can overlap too. Now one drain is committed at a time, and the next is told to
ask again.

**A read waited at a group that had ended** (seeds 19828, 47177, 73739, 109232). The store still took a
node for the leader of a group that was being deleted, and got no reply. Its probes were answered "I do
not lead", but it gave up on a node only when a successor appeared, and an ended group has none. So the
read used up its 2 s without one lookup of its route. Now that answer is enough: reads and installs are
routed anew, and writes stay doubtful (C6). The stand-in for Raft drops the barriers of a deleted replica.
We did not establish that JRaft's replica can, and left the stand-in as harsh as it is.

Each seed passes on 9d5ead9 with only its own fix added. A fix can also shift a seed's timing, so each has
a test of its own. The sweep has not been repeated with the fixes.

With both fixes, a second sweep of 103,200 seeds, which covered the first one's, had no failure.

## Snapshots and batches

A history cannot tell one "not found" from another, so its checker must give a read of an absent key the benefit of the doubt. The oracle
need not. It keeps every state of storage, and each read, page, run of a snapshot and batch must fit one state from during its call.

The first 300 seeds had 12 failures, and the check was at fault. It wanted each committed batch to appear in storage, but a batch may be
merged into a later one of the same keys (C5). With that allowed, 1,500 seeds passed.

The new check fired before the history's, so four older planted bugs no longer showed that the history's checkers work. A wrong answer now
fails the seed without ending it, and both checks must catch a torn read.

A planted bug also printed broken invariants that failed no seed. The world hears of them through its thread's handler, and threads of the
common pool ignore one. So in every sweep so far, an invariant that broke inside a future went unnoticed. Each seed now has its own thread.

Of 3,000 further seeds, one found a torn snapshot. A backup dates a page by seeing it twice with the same highest tombstone. The only key *after* the
page had been deleted and put again, which leaves no tombstone, so "more keys follow" seemed to have been true all along. The backup now also compares that key's version.

## Shared copies and linked reads

Both bear on freshness, and no seed ran them. Now every fourth seed does, and the other seeds draw what they did before.
A linked read starts beside each write of one key, mostly at that key's owner. Of 2,000 new seeds, with 78,603 linked reads, none failed.

| Planted bug | Caught by, of 80 such seeds | Kept as |
|---|---|---|
| A linked read takes an answer of its own server that is newer than the read | 20 | One bug in `PlantedBugsTest`, since both now go through `Fetched.heldAt` |
| It takes such a hit | 1 | The same, and a story in `LocalReadsTest` |
| It takes a hit without asking the lease | 3 | Only the story in `LocalReadsTest`: a search of about 25 seeds in each build was not worth it |
| A client checks another's lease against an old clock | 2 | A story, `SharedCopiesTest`, which catches it in one run |

Rules S5 and S7 got no planted bug. They only delay unsent writes, so no fault in them can make a checker of freshness fail.
