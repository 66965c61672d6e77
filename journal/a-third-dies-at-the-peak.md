# A third of the servers die at the peak

Status: one fix shipped, and **the aim for a kill is missed.** Evidence: the seeded simulation alone, whose prices are many times a real machine's. Commit 15346fbe has the two programs that print these figures.

## The problem

At 70% of the highest load, queries should stop failing within 5 s if a third of the cache servers are killed, and within 10 s if all restart.

The cluster is that of `bin/simulate overloads --trial THIRD_KILLED --size SMALL`: nine servers whose cores are the limit, and 30 clients with no copies. A query has ten keys and a timeout of 5 s, and nothing is written.
The load goes on for 30 s after the fault. A restart is immediate, and the new servers are empty but their code is not cold. *Lost* is the number of failed queries, as seconds of the load.

## Results

Semicolons separate seeds 1 to 3, unless a row says otherwise. Keys are even, except in the skewed row.

| Fault | Values | Load | The last query failed after, s: before the fix | With it | Lost: before | With it |
|---|---|---|---|---|---|---|
| All restart | 500 B | 70% | 5.2; 5.5; none | The same | 0.46; 0.33; 0 | The same |
| | 20 KB | 70% | 6.9; 6.0; none | 7.2; 6.2; none | 0.09; 0.04; 0 | 0.08; 0.68; 0 |
| A third are killed | 500 B | 50% | 8.4; 9.0; 8.5 | None | 0.29; 0.19; 1.3 | 0 |
| | 500 B | 60% | 6.6; 8.0; 8.1 | 8.7; 8.1; 7.5 | 2.5; 2.4; 2.1 | 0.32; 0.16; 0.07 |
| | 500 B | 70% | 6.7; 6.5; 6.6 | 9.7; 9.3; 10 | 3.4; 3.6; 3.5 | 1.5; 1.8; 1.4 |
| | 500 B, skewed, seeds 4 to 6 | 70% | 9.7; none; 19 | 6.4; none; 15 | Under 0.03 | Under 0.01 |
| | 20 KB | 50% and 60% | None | Not run | 0 | |
| | 20 KB | 70% | 10; 22; 14 | 31; 31; 12 | 0.12; 1.0; 0.20 | 0.23; 0.88; 0.12 |
| | 20 KB, seeds 1 to 4 | 675 a second | 19; 23; 30; 14 | 25; 21; 28; 25 | 0.46; 0.75; 0.50; 0.25 | 0.19; 0.58; 0.20; 0.09 |

With 20 KB, the two builds measured highest loads that differed by 2%, which is as much as the survivors have to spare. So the last row gives both the same load.

**A restart meets its aim here.** The last run on [real machines](../docs/performance.md), with an earlier build, took 20 s. It had processes to start and code to compile, so this does not show that a real cluster meets it.

## Why a kill misses its aim

1. **The survivors have almost nothing to spare.** Six servers of nine are 67% of the cores. With larger requests they answer 66 to 77% of the former highest load with even keys, so a backlog drains at a tenth of the load, or not at all. [sizing.md](../docs/sizing.md) advises 60%.
2. **A key that a server has never seen has no age,** so it cannot prove a snapshot. Nearly every query has such a key, and needs a second round, which stands behind the first rounds of newer queries.
   The ranges have new owners after 2.3 to 2.7 s, but those still have to fill them. With 500 B and the fix, the cluster answered 64, 137, 341 and 555 queries in the first four seconds, of 1,812 a second, while its servers read 14,000 to 16,000 keys a second.
3. **A query fails only once it has waited for most of its timeout.** So the *first* failure came after 4.8 s or more in every run. The aim could be met only if none failed, or if clients refused early what they could often still answer.

## The fix

We counted the survivors' messages by kind. They handled 48,000 ends of pauses for 17,000 pauses (S5). At the worst, the ends took 39% of their time.

A deputy passes a client's pause on to an owner that the client cannot reach, and in an overload clients take live owners for silent too. From then on, the deputy sent *every* end of a pause of that client to each of those owners, for as long as the links lasted.
It now remembers whose pauses each owner was sent (`WritePausesTest`), and the ends fall to 15,000.

With 500 B at 70%, less than half as many queries fail, but **the last fails 3 s later.** We take it that clients used to find the overload lasting, and then refused their whole backlog at once.

## Not kept

Nothing is written here, so every pause is wasted. A read asks for them from its second round once it has taken 400 ms, and then for all of its keys.

| 500 B at 70%, with the fix | The last failure, s | Lost |
|---|---|---|
| As shipped | 9.7; 9.3; 10 | 1.5; 1.8; 1.4 |
| A slow read leaves out its quiet keys too | 8.5; 9.4; 8.4 | 0.72; 0.72; 1.0 |
| No pause before the third round | 10; 7.2; 11 | 0.28; 0.23; 0.25 |

Neither meets the aim. Each undoes a rule that was made for real writes: one for [contended keys on a starved machine](a-starved-machine.md), and one for [reads of a thousand keys](spells-of-writes.md#pausing-fewer-keys). We did not run those cases again.
The next thing to try is an answer that says whether it is young because of a write, or only because its server has just met the key. Only the first needs a pause.

## A wrong guess

We expected the arithmetic of the first cause to be the whole story. But queries of small values failed at half of the highest load too, which led to the count of messages.
