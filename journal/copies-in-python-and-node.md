# Copies in Python and Node

## The problem

A hot check from Python took four round trips to the gateway: 740 to 810 µs in the published figures, beside 184 to 216 for the SQL query that it replaces. The Java client takes 15, since its copies answer. No tuning of four round trips beats one.

## The options

| Option | Result |
|---|---|
| Leases over RESP3 pushes | Not built. A process must acknowledge a recall, and Python under its lock, or Node in a long callback, would hold up each write for half a second |
| Routing from Python straight to the owners | A prototype cost 1.7 times the CPU, and keeps the round trips |
| A mapped file with a slot for each term and a ring of recalled hashes | The prototype: 75 to 77 µs, against 1,196 to 1,390 without and SQL's 255 to 288 on that machine |
| **A file with one ring of self-proving notices** | Chosen. It keeps the prototype's idea, that readers look and never answer, and replaces its format |

Each thing that the prototype lacked asked for another rule. One change of format removed most of them:

| The prototype | Its trouble | Now |
|---|---|---|
| A slot for each term | It ran out after 4,096 links, and reuse needs generations | Extensions are notices in the same ring, so their order after recalls is the ring's own |
| A count, and entries that it vouches for | It needs an order of loads, which neither language can ask for, and a `read` may tear even one word | Each notice has its number and a CRC. There is no count |
| Keys' hashes | Anybody could try names against them | Serial numbers, and only for what was sublet |
| `mmap` | Node has none. A file that is cut short kills the process | One `pread` for each snapshot |
| The gateway's clocks taken for one's own | Wrong in a time namespace | Upper bounds from each reply |
| A lock | A signal or a fork can leave it held | None. A recall only adds to a set, so it can be applied twice |
| Each step checked all earlier copies | Quadratic | A snapshot of copies is as of its start, so it looks at the board once |
| Its own command for steps | 1,024 clauses in all, and values sent again at each step | `RF.STEP` as before, for whatever copies do not answer |

A reader's hits are invisible to the gateway, whose leases lapse half a second after their last use. By arithmetic, a process with 50 checks a second on ten owners would then meet a lapse in two of five checks. So each command reports the hits since the last one.
A reader also asks the gateway once a second, whatever it holds. That bounds the drift of its clock bounds, makes a loop of hits yield, and gives a gateway whose file has failed a time to wait out.

## Figures

These are rough: they are from two cores of a busy machine, with the cluster on the same two. A check of four steps and 18 clauses from blocking Python, in three runs of 1 s:

| | p50, µs | p99, µs | Commands a second |
|---|---|---|---|
| `copy_memory=0` | 779; 704; 664 | 5,291; 2,322; 3,425 | 3,700 to 5,100 |
| With copies | 28; 30; 20 | 49; 60; 42 | 1 |

At best it took 17.6 µs: 5.4 in the application's own code, 2.8 for an empty snapshot, and the rest at about 0.5 for each clause.
In `bench groups` on those cores, blocking Python took 47 and 72 µs beside SQL's 95 and 91, which misses the aim of a third. Most other rows never got warm there, and took milliseconds.

The first check on a new cluster took 270 ms on those cores, in steps of 35 to 96 ms. With the same keys, a step fell to 0.1 ms over about 4,000 steps. So we take the cost of a cold check to be the servers' code, which is not compiled yet. We did not profile it, or change it.

## Checks

`model/board.pml` holds in five variants, of 0.7 to 9.8 million states, and catches eleven planted bugs. It has no snapshots: U3 rests on scripted tests in both languages and on the soak. The simulation runs no Python or Node, and has only the publishing side, in `SublessorTest`.

`libraries/soak/run.py` ran on two cores of a busy machine, with readers in threads, under signals, in cancelled tasks and in Node:

| Run | Reads | Stale | Torn |
|---|---|---|---|
| 80 s: a frozen gateway, owner and reader, moves, a killed owner and gateway, a replaced and a truncated file | 1,595,773 | 0 | 0 |
| Five freezes of the gateway | 670,815 | 0 | 0 |
| The same, with Python ignoring deadlines | 698,559 | 28,091 | 1 |
| 5 s, with Python ignoring recalls | 89,123 | 74,617 | 14,157 |

With a single freeze, the reader that ignored deadlines was not caught. A reader soon meets a key that it has no copy of, and then waits for the frozen gateway like any other.

An independent test kept its own record for ten minutes: 842,000 reads from forked threads, cancelled tasks and Node, with cut and delayed links, killed nodes, dropped guards and 10,000 recalls at once. None was stale or torn, and 25,913 of 30,219 were stale once Python ignored recalls.
It also withdrew rights, restored a cluster behind a running gateway, and measured 1.06 MB of heap at a limit of 1 MiB. A write beside a frozen reader took 12 ms. It noted that we had turned copies off in more tests of links than needed it, so those with a new client for each fault have them on again.

## Wrong guesses

- The gateway first read the board's name and then gave the subleases. A gateway that stopped in between would have given some that no notice could end. We found that by reading; the name now comes last.
- The position in a reply was to be taken beside the lookup. A right that was withdrawn between its check and the lookup would then have had its notice before the position. The model has that as a planted bug.
- The tests of broken links read a key to show that a link works again. With copies they passed without touching it, or waited for ever. Those that keep their client now turn copies off.
