# Checking histories

## The problem

A ten-minute scenario records about three million operations, a fifth of them on eight keys. Linearizability is
NP-complete in general, and the searches that decide it blow up on exactly what faults produce: writes of unknown
outcome, each of which stays open to the end of the history.

## Options

| Option | Verdict |
|---|---|
| A general search (try each order of the open operations) | Written, as the oracle in `LinearizabilityTest`, for histories of eight operations. No package of such a checker was found for the JVM. |
| Only "no older than the last acknowledged write" | Linear, and what the benchmark does. It misses a value that is seen and then unseen, two winners of one compare-and-set, and a write applied twice. |
| Take the order of the writes from their versions | Chosen. O(n log n): two million operations on one key are generated and checked twice in under 4 s. |

Trusting versions is not trusting the system. They are only a claim about the order, and the checker tests that claim
against real time. A wrong claim fails the run even if some other order would have fitted, which is right, since rising
versions are promised too.

## What was hard

- **"Absent" has no version.** A read that finds nothing could belong to any delete. At first this looked like a search
  again. It is not: if each such read takes the earliest delete that can overlap it, reads that follow each other keep
  their order, so each is placed by one binary search.
- **Deletes of unknown outcome leave no trace.** Letting any one of them excuse every absence would hide a false
  not-found for the rest of a run. So absences that cannot share a gap between two versions need a delete each.
- **Writes that commit as one share a version.** A version therefore has a set of writes, of which one may be seen.
- **A history cannot show a late write.** Its outcome is unknown, so it may land at any time. The scenarios put such
  writes on keys that nobody overwrites, require the receiver's own record of the refusal, and read storage back.
  Without the record, a proxy that lost the write would pass the test.
- **Counting an outage from the fault.** The first version blamed the last fault before a key's first failure, however
  long ago. A key that is written twice a minute would then turn one slow write into a 45 s outage. Faults are now blamed
  for 12 s, the longest lease term. This was found by reading, before the first run.

The checker agrees with the exhaustive search on 20,000 random histories in each test run, 27% of them not linearizable.

## Across machines

| Option | Verdict |
|---|---|
| Wall clocks with a margin | One of the faults to test is a stepped clock. |
| Each machine's history by itself | Needs no clocks, but misses the main case: a write on one machine, then a stale read on another. |
| Recorders that ping each other | Tight, but needs one more port and protocol, and stops in the very partitions that matter. |
| Ties that the history already has | Chosen. A read of a value ends after its write began, whatever bugs the system has. |

The ties are about one commit wide. Between them, the checker assumes that monotonic clocks keep their rate to 1%, which
carries it through a partition at a cost of 10 ms a second.

## Can the scenarios fail?

The simulation plants bugs on every run. Once, the same was done to real processes, by patching one method in a copy of
the jars (short forms, seed 1):

| Planted | Scenario | Result |
|---|---|---|
| Fencing off | `stalled-write` | Both writes on the way to storage were applied. **All four history checks passed**; only the look at storage failed. |
| Lease expiry ignored | `traps` | 440 keys not linearizable |
| Fills may overlap writes | `churn` | A stale "not found" 3 s into the load |
| No recall before a write | `churn` | 1,309 keys not linearizable |

## Whole reads and batches

Every key can be linearizable while a read of two is torn. Strict serializability needs one instant for each transaction.

| Option | Verdict |
|---|---|
| An invariant in the data, such as a sum that batches keep | Sees only the anomalies that break that sum, and nothing across tags. |
| Intersect the spans of time in which each version read may have been current | Judges each read alone, so it misses two reads that see two overlapping writes in opposite orders, and write skew. |
| A dependency graph with an edge for each pair in real-time order | Quadratic, unless the order is reduced first. |
| A dependency graph, with time carried along its edges | Chosen. In topological order each transaction gets its earliest instant, which must not lie after its return. Linear. |

A listing and a check of a prefix needed no new kind of record. The load knows every key that it may write under a prefix, so a
page is a look at each of them within its bounds, and a phantom is a wrong "absent".

"Absent" is the weak spot again. For one key, taking the earliest delete that fits is exact. Across keys it is not, since that choice
can close a cycle which a later delete would not. So such an answer is only held to lie between the first and the last delete that
real time allows. Against an exhaustive search of 20,000 histories of eight transactions, the checker is exact without deletes. Half of the
histories have deletes, packed far more tightly than in any run, and it missed 212 of the 11,727 anomalies. The test allowed 1% of the histories, and
was wrongly loosened to 2% for that. It is back at 1%, because the checker now narrows each answer's choice of deletes by what the graph shows:

| A delete is ruled out | Histories with a missed anomaly, of 20,000 |
|---|---|
| By the answer's own call and return | 212 |
| Also by the earliest and latest instants that other keys impose | 172 |
| Also by a short way in the graph, which would close a cycle | 0 |

Bugs planted in a copy of the jars, under `verify snapshots --short --seed 1`:

| Planted | Result |
|---|---|
| The client never confirms an answer that is too young | Promise 5 broken within 2 s of load. Promises 1 to 4 held. |
| The owner marks only a batch's first key, and shows it 5 ms before the rest | Promise 5 broken within 2 s, and promise 2 later. |

The 230,000 operations of such a run are checked in 0.6 s. The first proofs were useless: a cycle ran through dozens of writes of
one key, and was cut off before it reached the read. Now a proof names only the operations at which it changes keys.

## One checker

The acceptance tests had a freshness check of their own, which knew only "no older than the last acknowledged write". They now
record into a history, and get the checkers above. The benchmark of storage alone keeps its own load: it plays the owner, picks each
version, and so can require the exact version and bytes of every key in the end, which the benchmark's general check cannot.
