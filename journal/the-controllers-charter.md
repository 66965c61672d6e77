# What only the controllers know is kept in storage too

## The problem

`recover` rebuilds lost controllers from storage. Up to 0.5.0 it worked each fact out from whatever trace that fact happened to leave, and independent tests on real processes broke every one of those guesses.

| Fact | Its trace | What went wrong |
|---|---|---|
| The cluster's version | None, so it fell to 0.3 | [A load went on in an open cluster, and an unfinished one could not](bugs/a-load-writes-into-an-open-cluster.md) |
| The opening | The loader's banners | [An accepted loss took them back](bugs/recover-closes-a-cluster-that-has-served.md) |
| The reservation of `sql/` | One key | [One lost group took it](bugs/a-lost-group-ends-the-reservation.md) |
| `sharder off`, and drains | None | They were undone |

## Options

| Option | Verdict |
|---|---|
| Mend each trace: rewrite the banners after a loss, spread the reservation key, end loads at any version | Three rules, and the next fact would need a fourth. Nothing would keep the version or a switch |
| A file beside each storage node's data | Nothing like it exists on PostgreSQL |
| A new record in each group's log, and a column in PostgreSQL | Two formats to migrate, with a way back. A group that is made later would need a copy, and no cluster would be covered before `finish-upgrade` |
| Ask the running cache servers | They may all have restarted |
| **Hidden keys, written by the leading controller** | Chosen. Both stores have them already, in every release, so a cluster is covered once a new controller leads |

The value, the *charter*, is a list of the log's own commands. A recovery commits them again, so a new fact needs one line and no second format.

### How the controller gets to write

The positions belong to cache servers.

| Option | Verdict |
|---|---|
| Install a token of its own at each of the 64 positions | It disturbs 64 ranges at each change: a range with a foreign guard cannot fall back whole |
| Go through the owners, as a loader does | The controllers are no client, and there may be no owner |
| **Write under the range's current token** | Chosen. No owner writes these keys, so the versions cannot clash, and a recovery fences former controllers like any writer. Only a range with no owner gets a guard |

We thought that nobody reads these keys through a cache server, and left it at that. The simulation did not: in many seeds it found an owner whose key set would call a copy absent after the controllers had written it. Any client could have asked for that key.
We kept its check as it is. Every key set now has the copies' hashes from the start, and servers refuse a miss, a listing or a condition under their tags, so none ever gets an entry. That costs each miss and write a search among 64 numbers, and hits nothing. A cache server of 0.5.0 still answers for them.

### Controllers that go back

A copy of the controllers' disks from just before `sharder off` agreed with storage, since no token had been issued in between. Its leader would have written the older charter over the newer.
We first meant to merge the two, which needs a rule for each fact, and has none for a switch. Instead a change takes a token and stakes it, as a change of voters does. The copy then halts, and its recovery reads the charter.
Our first stake was the very next token, and the copy rebuilt itself unasked: controllers take storage that is exactly one token ahead for an old release's unfinished move. A stake now skips one.

### What waits

`finish-upgrade`, `front add` and `accept-loss` wait for every copy. `sharder`, `drain`, `create`, the opening and `recover` skip groups that are down or full, since an operator needs the first two just then.
After an accepted loss the copy is written as soon as a guard is in. Cache servers could have acknowledged a delete before that, so the controllers hold back their record of commits until it is there.

## Cost

- A new leader reads 64 keys, or one on PostgreSQL. A change costs a token, one guard in each group, and 64 writes of under 100 bytes, plus about 20 for each drained server. These are counts, not timings.
- `finish-upgrade` and `front add` fail while a storage group is down.
- After a fail-over of PostgreSQL, the first acknowledgement waits for one more read.
- Controllers that are put back to before such a change need `recover`.

## Left

- The drain of a storage node is in placement's log, which another controller may lead, and which is rebuilt before the charter can be read. It is still forgotten, and `recover` says so. No data depends on it.
- If the leader changes between an accepted loss and the charter's write, the next one writes it at once, but holds nothing back meanwhile.

## Tests

`CharterTest`, `OpeningTest`, `ClusterVersionTest` and two stories of `HistoryTest`. `model/charter.pml` holds in 122,019 states, and catches three planted bugs.

Two tests had to change. `OpeningTest`'s copy from just before the opening now halts, so that story cuts the controllers from storage while they open.
`WitnessTest.aServerThatIsWelcomedAndThenSilentKeepsItsRangesForThatTerm` knew the welcome by a lease with 1.4 s left, which depended on when the held greeting had been sent. Founding takes a little longer now, which moved that moment. It waits for the welcome itself.
The simulation no longer caught a leader that believes an old copy's "closed", in 300 seeds, since the stake halts that copy first. That planted bug now takes the stake away too.
