# Old controllers kept a cache server answering after `recover`

An operator replaces controllers that are only cut off, together with a cache server. The recovery's fence halts old controllers at their next look at storage, but these could not look. To them it was an outage of storage, in which they renewed leases for good. So that server answered hits beside the new owners.

## Fix

A controller promises a term only within 9 s of asking a storage group that showed no fence. The recovery already waits 13.5 s, which covers that, one term with its grace, and drift: 11.9 s at worst, against 12.9.

| Option | Why, or why not |
|---|---|
| Keep it as an assumption | An operator runs `recover` just when some machines cannot be reached, so it is the assumption that is hardest to check |
| The recovery waits for every server that a guard names | A dead one never comes |
| Each cache server asks storage | A question from every server to every group, in an idle cluster too |
| Each new leader counts anew | Leaders that cannot reach storage hand over every 5 s, so it would never end. `BUG_NEW_LEADER_COUNTS_ANEW` shows it |
| A new leader promises nothing until it has looked | Every election would wait for storage's, which is often at the same time |
| **Every controller asks, and keeps its own count** | Chosen. A follower asks each group once in 2 s |

Such a leader still answers, with a term that has already ended. If it fell silent, a database could not be admitted again, since that needs the servers' reports. A server that reaches storage by itself goes on by storage's word.

At first such a server took each of those replies for a renewal, and dropped its open questions to storage and its fallbacks, twice a second. An independent reading found that.
With a round trip of 250 ms to storage its lease kept lapsing, and a fallback did not last. It now leaves both alone, which is safe since the reply might as well have been lost. The lease then holds at 380 ms, and not at 420, where the limit of four open questions leaves a gap (`TakeoverTest`).
One part is left. Such leaders hand over every 5 s, and each welcome must end a fallback, since it may bring other grants. The range then stays out for 1.7 s (`FallbackTest`, expected to fail).

## The price

Hits now end 9 to 11 s into an outage of all storage, where they went on for good. That includes a slow fail-over of PostgreSQL. The entries are kept. No rule can have both, since the two cases look alike to that side. A longer limit would make every recovery wait as long.

`LeaseTest.nobodyIsBlamedWhenStorageItselfIsDown` now expects that one lapse, and nothing else.

## What stays an assumption

Old storage nodes that run on with a cut-off cache server, after a cluster is created anew. To them it is an outage of the controllers, which reads and writes must outlast. That side is a whole cluster with its own id and data.
It is assumption 7 of the promises, and is stated only there. Its test in `ReplacedNodesTest` stays, and is expected to fail.

## Tests

`ReplacedNodesTest`, and `replaced.pml` with three planted bugs.
The new questions moved the seeds, and three stories then saw their scene's last ranges become writable. The scene now waits for every range.
