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

The first figures were from two cores of a busy machine, with the cluster on the same two. A check of four steps and 18 clauses from blocking Python, in three runs of 1 s:

| | p50, µs | p99, µs | Commands a second |
|---|---|---|---|
| `copy_memory=0` | 779; 704; 664 | 5,291; 2,322; 3,425 | 3,700 to 5,100 |
| With copies | 28; 30; 20 | 49; 60; 42 | 1 |

At best it took 17.6 µs: 5.4 in the application's own code, 2.8 for an empty snapshot, and the rest at about 0.5 for each clause.

We then ran `bench groups` once on 12 cores, of which the host took 7%. Other work had five of them during most of the last three rows. Memberships now change 20 times a second in it, as they do for Java. No answer was wrong. SQL is in brackets.

| | Blocking Python 3.11 | asyncio | Node 20 |
|---|---|---|---|
| Hot, one caller: p50, µs | 59; 59; 60 (133; 131; 316) | 57; 75; 52 (129; 132; 118) | 46; 45; 46 (470; 139; 499) |
| Hot, 16 callers in one process: thousands a second | 15; 12; 12 (13; 10; 11) | 14; 12; 14 (21; 21; 31) | 16; 15; 15 (20; 15; 15) |
| Hot, 16 processes: thousands a second | 71; 46; 106 (64; 54; 74) | 85; 109; 50 (36; 38; 43) | 32; 109; 103 (46; 37; 40) |
| Any user and table, one caller: p50, µs | 2,040; 1,960; 1,760 (206; 141; 144) | 2,820; 1,900; 2,190 (153; 146; 160) | 1,470; 1,950; 2,470 (191; 274; 228) |

A second run had four cores, 2,000 users and 5,000 tables. Blocking Python took 64 to 65 µs beside SQL's 141 to 145, asyncio 64, 952 and 66 beside 157 to 220, and Node 31 to 50 beside 116 to 269.

| Aim | Result |
|---|---|
| A hot check in a third of SQL's time | Node meets it: 45 to 46 µs against 139 to 499. Python misses it: 52 to 75 against 118 to 133, and once 316. In an earlier sitting SQL took 245 to 385 and the three clients 28 to 85, but for two runs of about 2 ms |
| Twice SQL's rate with 16 callers in one process | Missed: 0.4 to 1.2 times. SQL's work is on 16 other cores, and ours is all in the caller's thread. asyncpg spends about 40 µs there, so we would have to take 20 |
| The same with 16 processes | 0.7 to 3.0 times, and over 2 in four of nine turns. Other work shared the cores, so this is not settled |
| A cold check near one round trip for each step | Only once the servers' code is compiled, and the trip is one to storage. See below |

### On a machine with no other work

[The published figures](../docs/performance.md#from-python-and-node) are three turns of one later run, on 32 cores. It was not quiet either, since the host withheld 7% of the CPU time asked for. No answer was wrong.

| Aim | Blocking Python | asyncio | Node | |
|---|---|---|---|---|
| A third of SQL's time | 0.18; 0.18; 0.17 | 0.15; 0.14; 0.14 | 0.09; 0.36; 0.10 | Met in eight turns of nine |
| Twice SQL's rate, 16 callers in one process | 1.9; 1.6; 2.2 | 0.9; 1.2; 1.1 | 1.1; 3.4; 1.3 | **Missed** in seven of nine |
| The same, 16 processes | 5.0; 5.5; 5.0 | 5.3; 6.6; 5.3 | 8.7; 8.0; 6.3 | Met |

- Python meets the first aim here mostly because SQL took twice as long as on the 12 cores. Its own time fell by only a fifth.
- In Node's slow turn it sent 82 commands for 100 checks, made 728 checks a second, and had a p99 of 9 ms. asyncio's second turn had 3.6 commands and 2.3 ms. Both look like [the refills below](#runs-of-2-ms).
- On the cold cluster a check took 45, 24 and 20 ms, with four commands.
- Java did badly, after a warm-up of 15 s where its published figures have 60. Its hot p50 was 16, 126 and 139 µs beside SQL's 292, 254 and 252. For any user and table it made 7,500 to 10,800 checks a second, beside 26,000 to 29,000. We did not find out why.

### A cheaper hit

The benchmark's check against a scripted gateway, on a machine that ran it three times slower than the one above. CPU time is the best of seven, in three alternating runs.

| | Blocking, µs | asyncio, µs | 16 threads, a second | Beside one busy thread, a second |
|---|---|---|---|---|
| Before | 70; 79; 60 | 69; 80; 62 | 13,600; 11,300; 13,200 | |
| **A clause is text, and records have slots** | 58; 59; 52 | 60; 60; 58 | 13,200; 14,200; 16,500 | 10,000; 10,600; 11,900 |
| And `pread` through `ctypes`, which keeps the interpreter's lock (ccc419d7) | 51; 60; 55 | 57; 60; 56 | 15,000; 14,900; 16,400 | 6,900; 6,900; 6,700 |

We had expected `os.pread` to hand the lock over, and the caller then to wait 5 ms for it. Its p90 beside a busy thread was 83 µs either way. The call seems to be over before the other thread wakes. So the last row was taken out again.

In Node no part stood out. Of 54 µs, we saved 0 to 8 with each of: one flattening of a clause's id, no `await` of a known answer, a plain `found`, and no handler on each call's promise. All four gave 42 and 45.
The last two change behaviour, and even all four meet no further aim, so none shipped.

### The cold check

161,000 keys were imported, and one caller then checked a new user against a new table each time. One run on 12 cores, of which other work shared five:

| Checks | p50, ms | Commands | CPU for each, ms: storage | Cache servers | Gateway | Their compilers | Python |
|---|---|---|---|---|---|---|---|
| The first | 242 | 4 | 131 | 91 | 319 | 195 | 32 |
| The next 10 | 40 | 4 | 33 | 25 | 20 | 54 | 4.4 |
| 100 | 25 | 4 | 19 | 13 | 9.6 | 18 | 1.7 |
| 400 | 17 | 4 | 11 | 6.5 | 4.3 | 8.8 | 1.3 |
| 1,500 | 12 | 3.2 | 6.7 | 3.9 | 2.4 | 4.8 | 1.0 |
| 3,000 | 8.6 | 3 | 5.0 | 3.1 | 1.6 | 2.8 | 0.9 |
| 3,000 | 6.7 | 3 | 4.0 | 2.4 | 1.1 | 2.0 | 0.9 |

A step then took 2.0 ms. Alone, one listing that only storage has took 1.6, one such key 1.1, and a key that the gateway has 0.07. So a step is about one miss, and we found no second trip to remove.
The 9 to 14 ms that we had seen are such misses in code that is not compiled yet. Storage has half of the CPU, and the gateway a sixth, so a rehearsal in the gateway could gain little. We built none, and **the cold check is no quicker than it was**.
A cache server's rehearsal has no listings, and storage has no rehearsal. That is where to begin.

### Runs of 2 ms

Two of nine early runs had a p50 of about 2 ms. `bench groups` now counts the gateway's commands, and each turn with such a p50 has since had over one for each check: its process was filling its copies. That takes about 2,000 commands.
A new process does so once. But in both whole runs since, asyncio's one caller did so again in its third turn, and once its p50 was 952 µs. We suspected moves, or a notice that ends all. A watcher on the board saw neither then.

A sublease rests on the lease of whichever gateway thread read the key first, and only that thread's own reads renew a term that has lapsed. A reader on another thread thus loses everything in a lull, and its thread must lease each key anew.
We showed that with two threads and 200 keys, which reader A filled and reader B then took from it. Each figure is the commands for one pass over the keys, after a lull of 7 s:

| Who reads first | A | B |
|---|---|---|
| A | 2, 0, 0 | 1, 0, 0 |
| B, twice with the same result | 200, 0, 0 | 200, 200, 0, 0 |

That fits the benchmark, where asyncio follows blocking Python and rests during SQL's turns, but we did not trace it there. **It is not fixed.** It costs time and no freshness.
The cure that we would try: the board keeps its sublet terms, and a command that asks for subleases has the loop of each lapsed one send a ping.
The watcher also saw bursts of 240 to 830 recalls in a second, in a run with seven moves. A move recalls all of a range's keys, and one tag has a tenth of the tables.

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

A later soak had nine kinds of reader, with both packages installed outside the checkout, and a fronted row that moves between two keys. It ran on the CPU that a whole test run left over.

| Reader | Reads in 120 s, under all nine faults | Stale or torn | Stale in 25 s, when it ignores recalls |
|---|---|---|---|
| Threads; under signals; cancelled tasks | 692,544; 636,864; 285,760 | 0 | 82%; 92%; 87% |
| Node | 814,193 | 0 | 54% |
| Python and Node in a time namespace that is 60 s behind | 753,280; 805,044 | 0 | 83%; 58% |
| gunicorn with gevent, forked after the first reads | 41,363 | 0 | 90% |
| uvicorn | 5,738 | 0 | 96% |
| Node's cluster module | 84,637 | 0 | 53% |

The last column also shows that each kind does use its copies. The Python of that run still had the `pread` through `ctypes`. Without it, another seed had 2.3 million reads in 70 s, and none was stale or torn.

For a pod we used namespaces, since we have no kubelet: a gateway with TLS and a reader, each with its own user, processes, mounts and clock, on one `/dev/shm`. 5,000 reads after a write took 1 to 11 commands, and the reader could not write, `chmod` or delete the file.
With a `/dev/shm` of its own, every read was a command. No machine was really suspended: that case rests on the model and on scripted clocks.

## Wrong guesses

- The gateway first read the board's name and then gave the subleases. A gateway that stopped in between would have given some that no notice could end. We found that by reading; the name now comes last.
- The position in a reply was to be taken beside the lookup. A right that was withdrawn between its check and the lookup would then have had its notice before the position. The model has that as a planted bug.
- The tests of broken links read a key to show that a link works again. With copies they passed without touching it, or waited for ever. Those that keep their client now turn copies off.
