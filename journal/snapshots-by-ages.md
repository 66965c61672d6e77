# Snapshots by ages

## The problem

Every key was fresh, and a permission service was still wrong. A writer removed Ada from a group and then shared a secret with it.
One `getAll` saw her in the group with the secret shared 2 times in 35,000, and 351 times in 152,000 with one server 20 ms slower.

A second, validating round would cure that and double every wait. Instead each answer says how long it has been true
([S1 to S6](../docs/internals/protocol.md#snapshots)).

## The test compares pairs

The first design fixed one instant, before the requests left, and required every answer to reach back to it. A hot key never does.
Intervals on a line share a point if every two overlap, so we compare each answer with the others and never with itself. One
hot key then costs one more round, in which the quiet keys are confirmed around it. Leased copies, later rounds and later steps
fit the same test.

## Where an age counts from

The share of queries with a second round, in three runs of 8 s with 60,000 objects and 500 moves a minute:

| Workload, queries/s | From the fill or the hand-over | From the guard or the last write, and carried through moves (shipped) |
|---|---|---|
| `catalog`, 16,000 | 0.09%, 0.11%, 0.12% | 0.10%, 0.10%, 0.09% |
| `catalog` with a cache of a third of the data, 6,000 | 56%, 56%, 56% | 0.04%, 0.05%, 0.05% |
| `contended`, 10,000 | | 29%, 28%, 26% |
| `hot-key`, 16,000 | | under 0.02% |

So the fill's age is what matters. We expected moves to matter too, and could not see that they do. Flooded, `catalog` had 0.4 to 0.5%
in seven runs and 1.2% in one, because queues make a round trip longer.

## Absence has no version

Two answers with one version prove the time between them. Two absences do not: the key may have been written and deleted.
An owner knows its own writes, but a backup does not, so two absent keys of a dead owner could not be proven until the takeover.
Storage now gives an absence a *stamp*, the higher of its tombstone's version and its guard. A page takes the highest tombstone
of its tag, unless there are over 16,384. Two such pages wait for an owner.

## Ending under hot writes

With two keys at 400 writes/s and up to 20 ms of delay each way, confirming alone did not end: in the simulation a read was still open after
500 ms, and a read in steps timed out. Something must hold the writes. We reasoned about three ways, and built the last:

- **Read locks that wait for queued writes** deadlock when two readers take two keys, and must survive moves and lapses.
- **Old versions** don't help without synchronised clocks: the instant is uncertain by a round trip, in which both keys change.
- **A pause that promises nothing.** It is only a delay at the server's door, so ages still decide, and a lost pause costs a round.

The round at which pauses begin made no difference that we could see. On `contended` at 10,000 queries/s, which nearly fills its four cores:

| | Query p99, ms | Write p99, ms | Queries/s per core |
|---|---|---|---|
| No snapshots | 28, 51, 53 | 39, 53, 67 | 3,820; 3,560; 3,640 |
| Pauses from round 3 (shipped) | 252, 86, 72 | 315, 123, 93 | 3,290; 3,320; 3,380 |
| From round 5 | 103, 173, 68 | 105, 160, 63 | 3,330; 3,270; 3,380 |
| From round 9 | 131, 213, 537 | 74, 165, 391 | 3,510; 3,340; 3,160 |

That is a real loss. Over 4% of its reads are not hits, and one that waits for a commit gets an answer of age 0. Each confirming round
can then meet another commit. In 3 of 12 runs with snapshots some queries timed out during the warm-up's flood, and in none of 3 without.
The likely cure is for such a read to ask storage which version is committed, since the old one has an age. That [has been built since](reads-that-overlap-writes.md).

A client that cannot reach a live owner cannot pause it either. So it asks the backup to pass the pause on: see
[a-slow-or-unreachable-owner.md](a-slow-or-unreachable-owner.md).

## Lending values

`readInPlace` used to lend each value as it arrived. A `ValueReader` may act on what it sees, so values must now be held until the last
reply. Queries/s per core on `catalog`, flooded, with 60,000 objects, on a 32-core AMD EPYC that ran nothing else:

| | Runs | Median |
|---|---|---|
| No snapshots | 10,100; 10,300; 10,500 | 10,300 |
| Copy to the heap (shipped for `ValueReader`) | 9,320; 8,880; 8,410 | 8,880 |
| Copy to recycled arrays | 8,920; 9,250; 9,260 | 9,250 |
| Keep the receive buffers | 9,230; 8,680; 9,570 | 9,230 |

No way of holding was cheap, and the simplest stayed. A `ProvisionalReader` accepts that a value may be withdrawn, and
nothing is held for it. The benchmark uses one. In eight alternating pairs:

| | Runs | Median |
|---|---|---|
| No snapshots | 10,400; 10,400; 10,300; 10,800; 9,950; 10,500; 9,440; 10,200 | 10,350 |
| Snapshots | 10,700; 10,300; 9,800; 8,820; 9,870; 10,400; 8,890; 9,380 | 9,835 |

That is 5% by the medians, and from a gain of 3% to a loss of 18% by pairs. The aim was under 3%, and these runs do not show it.

## What was removed

The two sides of those comparisons differ in two more ways. `RecallAccount`, which withheld leases while recalls cost more than they saved,
had [never shown a gain beyond the noise](waiting-for-a-commit.md). Copies that kept only a version paid
[in a replay](client-copies.md), and only for keys written more than twice as often as one client read them. Both are gone.

## What the checks taught

- The first race on real processes had no teeth. Its control, two plain `get`s, saw no anomaly in a million reads: they came from leased copies,
  and we think that recalls kept the writer in step with them. Most of its readers now keep no copies, and the control must see the anomaly.
- The model's torn batch was at first "caught" in a configuration that also failed without the bug, because stamps changed a step after
  values. Each planted bug now has a configuration beside it that holds.
