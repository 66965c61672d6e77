# What a backup's read costs a starved cluster

Status: the fixed wait of 2 s and the collapse of 288 loops are [outdated](a-flood-that-fills-every-window.md).

Evidence: `StallTest`, `bin/simulate overloads`, and the rig of [real processes](misses-that-collapsed-storage.md).
We adapted that rig to pin its nodes to cores, where it had used CPU quotas. For the stall, nine cache servers share one core, and 60 clients offer 5,000 queries of ten keys a second.
For the kill, the six survivors share one core under 8,300 queries a second, and the three victims have another. Ranges move 500 times a minute throughout.

## The problem

After [reads were admitted whole](admitting-whole-reads.md), starved servers still failed most reads for 25 s after a stall. They answered 4 to 14% after a kill, where the simulation answered 67%.

We had taken the rig's load for most of what its servers can do. It is a fifth: once they are warm, the same nine answer 25,000 queries a second, in larger requests.
What they lack is time for anything but hits. The compiler takes 25 to 30% of the core, the lease's thread 13%, and the thread that accepts links 15% after a stall. That leaves the loops about 30%.
In cold code they then manage 1,700 to 3,000 backup reads a second. So 2% of the keys at backups cost about as much as all the hits.

The simulation prices a miss at about one hit, has no compiler, and never takes a loop off its core. So it cannot show the first cause below. It did show the second, as 7 s of failures, which its target allowed.

1. **Lateness sent reads to backups.** Each client may hedge 256 keys in vain at once and one in 200 after that, and a starved server is often silent for long enough. Merely confining the servers to their core failed most reads for 6 to 10 s, in three runs of four, with no fault at all.
2. **Only new reads passed admission.** A key that had lost its server went on at once, so five seconds of backlog went to the first server that was back, as backup reads.
3. **The window let a miss go at its receipt,** before the server had done the work.
4. **Servers read storage for readers whose links had closed.**
5. **A slow server was emptied.** It reported its own links as slow. That is excused while most servers shed, but since clients hold reads back, an overloaded server sheds nothing.
6. **Waiting keys cost the client two cores.** Each looked for a route ten times a second. We suspect that this is also why reads have failed seconds after their timeouts, but have no trace of those runs.

## What each change gained

Each row adds to those above it, and is one run on a machine whose other cores were busy. Runs of one build differ by several seconds, so only the first three rows differ beyond doubt.
The kill came after the stall, on the same cluster, except in the second row. Queries count in the second in which they end.

| Build | Last failed query after the stall, s | Answered in the 24 s after it | Backup reads a second when calm | Kill: answered in seconds 2 to 12 |
|---|---|---|---|---|
| Before | Over 24 | 12% | 600 to 3,100 | 74% |
| Causes 2, 5 and 6, and a gentler window | 10, and again from 22 | 48% | 340 to 2,100 | 52% |
| Patience while most servers are behind (1) | 10 | 65% | 20 to 50, and up to 960 at times | 57% |
| Misses count in the window (3) | 17 | 40% | The same | 44% |
| Closed links' readers are dropped (4) | 11 | 65% | The same | 58% |
| The same without (3) | 12 | 61% | The same | 47% |
| With (3), and links kept through the stall | 15 | 48% | The same | 40% |

So the kill gained nothing that we can show. The 74% came after 24 s in which the collapse had compiled the code for misses, which the later builds spare themselves.
Filling 20,000 lost keys at 3,000 a second takes seven of the twelve seconds, whatever the order of work.

## The choices

| Question | Options | Why |
|---|---|---|
| When is a late owner waited for? | After false alarms; when a few servers are slow; or **when most say that they are behind** | A large fleet always has a few slow servers, and a client's own pause makes false alarms. The price is 2 s in place of 250 ms for an owner that is really paused. A killed one closes its links, and is not waited for |
| How steeply does the window fall? | By half for each 20 ms; or **with the square of the delay** | One turn of 300 ms cut every link to 8 keys, and small requests cost a starved server most. At 25,000 queries a second the p99 was 3,490 ms, against 289 ms with a floor of a few hundred keys |
| From what delay? | 8, **12** or 16 ms | The simulated kill answered 51, 64 and 61%, and the last still failed some from second 15. Long turns are slow for misses |
| How many of the loop's turns are not storage's delay? | Two; or **four** | With two and the gentler window, the simulated servers shed 700 keys a second beside an idle storage, and answered 31% |

## What failed

- **Keeping links through a stall of all servers,** by replacing only one at a time. It should have saved the handshakes. But a new link starts slowly and its old readers are dropped, and an old link does neither.
- **A slow start after every silence.** The small window then turned hedging off at the next stall, and `SecondReadsTest` failed.
- **The simulated links were unfair.** Each message queued a turn for its link, and a turn read all that had arrived. So the busiest link passed the others, which a selector does not allow. A link now has one turn at a time wherever work has a price.
- **No hedges at all for 10 s after most servers were behind.** All are behind for a moment after a cold start, so `verify owner-crash` found that no backup helped a slow owner. The memory is now 3 s, and a hedge counts fourfold. The table above is from before that change.

## The targets

The rig ran before and after all of these changes and [those for writers](turns-for-writers.md#a-window-that-follows-the-delay), in turns, three times each. That was on another machine, of 32 cores, with simulations on half of them in the first five runs.
Its host was busy in the second run after. The kill had a cluster of its own. Its load is a fixed rate, and well under 70% of what warm servers can answer.

| Trial and target | Before | After | Verdict |
|---|---|---|---|
| Cold keys: 70% of storage's capacity is kept, and a light client loses nothing | | `verify cold-keys`: 102%, and 101% with 20 KB on PostgreSQL. One run each | Met. A cold restart misses it in 2 of 12 simulated cells, with 65 and 68% |
| A third killed: half are answered in seconds 2 to 12 | 49; 66; 63% | 64; 66; 77% | Met at this load, but within the noise of before |
| And all from second 15 | None failed | None failed | Met. Four simulated cells answer only 97.7 to 99.8% |
| A flood of writes: a light writer loses none, with a p99 under 250 ms | 268; 354; 408 ms | 369; 248; 281 ms | **Missed**, and no gain shows. None was lost. `verify surplus` had 112 ms on 16 cores |
| The flood's commits a second | 11,300; 9,939; 11,718 | 7,946; 5,815; 11,777 | **Not shown** to stay above 80%, and perhaps worse. `verify surplus` had 136% of its capacity for writes and 124% for misses |
| Normal 10 s after that flood: its p99 | 84; 176; 75 ms | 53; 55; 56 ms | Met. On the busy machine neither build was back within 14 s |
| Answered in the 10 s after a stall | 0.6; 4; 0.1% | 91; 91; 90% | |
| Normal in the next 10 s | 36; 50; 61% | None failed, with a p99 of 307; 201; 188 ms | Met. On the busy machine it took 11 s |

[The simulation's table](../docs/internals/checks.md#overloads) has the other shapes. There **a flood of writes collapses 288 loops** in two of the three cells that finished: 11 and 13% of the capacity, about 3,000 unknown outcomes, and no recovery within 10 s.
Those cells had never been run, so we do not know whether that is new. We suspect the onset, when 144 windows each let 32 writes through, which is near the 2 s after which a write is doubted.

## Still open

- The first kill's 3 s has gained no slack. It took 2.9 s on an idle machine, and 3.3 and 3.4 s on a busy one, so the test run still excuses it.
- `verify upgrade` on six cores lost no read of this release's clients, where the build before lost 7. Both lost reads of the old release's clients. That is one run each, and neither showed the failure that names a server far behind.
- The read that took 0.6 s when its owner was cut off is untraced. While most servers are behind, such a read can now take 2 s.
