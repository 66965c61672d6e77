# A flood that fills every window at once

Status: the window's curve and first size have been [replaced](a-budget-for-writes.md). Evidence: `bin/simulate overloads`, `WriteWindowTest`, `StallTest`, and the rig of [real processes](what-a-backup-read-costs.md).

## The problem

[The last changes for overloads](what-a-backup-read-costs.md) left three things behind.

- A flood of writes collapsed a simulated fleet of 288 loops, and the collapse outlasted the flood.
- Two bounds on goodput in `WriteWindowTest` had been loosened, from 2,000 writes to 800 and from 200 to 150.
- While most servers were short of CPU, a paused owner's reads resumed after 2 s, where we had promised 250 ms.

## The collapse

We counted the messages that storage received in each second. Its four nodes can take about 4,800.
In the flood's first second, 144 windows each let 32 writes through, and storage answered next to nothing. The servers took that for silence, and searched for new leaders.
From then on, questions about the leader and their relays were over half of all messages. We traced one later build to its end: 20 s after the flood, they were over nine tenths.
So the writes started the collapse, and the searches kept it going.

Each row is one run of seed 1, with 288 loops, even keys, and values of 500 B unless it says otherwise. The rows also differ a little in the window's curve.

| Build | Goodput, % of capacity | Unknown outcomes | Light writer's p99, ms | The flood's p99 10 s later, ms |
|---|---|---|---|---|
| 5fe57bb8's window | 10 | 6,142 | Writes fail | Writes fail |
| c0aa02b8 | 11 | 3,537 | Writes fail | Writes fail |
| Fewer probes of lanes, and no new search while the last is unanswered | 20 | 1,536 | Writes fail | Writes fail |
| Fewer probes, and only a member that answers is asked to relay | 22 | 1,083 | Writes fail | 2,417 |
| All three | 26 | 834 | Writes fail | 1,427 |
| All three, and all loops of a server wait for that answer | 32 | 423 | Writes fail | 623 |
| A window starts at 6 writes, with the rule for relays | 80 | 0 | 336 | 10 |
| The same with fewer probes | 100 | 0 | 236 | 11 |
| The same with 20 KB | 25 | 226 | Writes fail | 15 |
| **A window starts at 8 KiB or 2 writes**, with 20 KB | 104 | 0 | 235 | 15 |

We kept the small start, the rule for relays and the fewer probes. The rules that pace searches are out: they add state, and do not prevent the collapse.
A lane used to be doubted, and so probed again, whenever a request took 150 ms. That now takes a silent leader or a wait of 1 s, so a lane that dies alone is left later.

**Storage now refuses a write at once while its queue has stood for 500 ms,** as it does a read. We expected that to be the cure, and it changed nothing in this trial.
A simulated node pays for messages, so a refusal costs it as much as a commit, and its queue stands in the links. Only a story with held commits shows the rule at work.

**Storage's protection therefore still depends on the size of the fleet.** A fleet four or five times as large would send as much at the onset as the third to sixth rows did.
A window that earlier bursts have widened also stays wide. `WriteGate`, `WriteWindow` and `SendWindow` [all remain](turns-for-writers.md#a-window-that-follows-the-delay).

## The window's curve

The first bounds ask for 50 ms of queue at any speed of storage. So the window now has its full size up to 47 ms, and then falls more steeply than before. Both bounds are back.
Below 32 KiB it halves for each 30 ms. With 50 ms, the light writer's p99 at 288 loops was 258 ms, against 237. Adding the 47 ms to the base delay gave distant storage too wide a window, so the larger of the two counts.

On real processes, three storage nodes shared one core, and 35,000 writes a second were offered. The machine's other cores were crowded, and every build committed about half of what the rig had on a quiet one.

| Window | The flood's commits a second | Light writer's p50, ms | Its p99, ms |
|---|---|---|---|
| 5fe57bb8's | 4,013; 4,644; 5,405 | 270; 226; 195 | 668; 688; 582 |
| c0aa02b8's | 5,056; 4,566 | 121; 155 | 264; 496 |
| Two drafts of this one | 4,309; 3,908 | 130; 113 | 469; 266 |
| **This one** | 4,013; 4,159 | 111; 108 | 1,057; 266 |

No light write failed. **Passing the test's bounds did not bring the real goodput back:** starved storage commits about an eighth less, and the light writer still misses 250 ms.
We did not go back to 5fe57bb8's window, since it collapses the large fleet and doubles the light writer's median.

The small start has a price too. In `verify cold-keys`, where misses delay the commits, the light writer's p99 was 1.4 and 1.7 s, against 0.96 s in one run before.

## A paused owner among starved servers

A starved server is often quiet for longer than 140 ms, and reads at its backup cost the cluster dearly. That was the reason for the 2 s. It was a fixed wait, and not the budget for hedged reads.

| Option | Verdict |
|---|---|
| No patience, as at 5fe57bb8 | A stall then outlasts its cause |
| Silent as soon as any other server answers | Servers that share a core answer in turns, so that is always so |
| **Silent after twice as long as two servers have lately been quiet**, from 140 ms to 2 s | Chosen. The longest delay alone could be one paused server's |

With servers that answer 60 ms late, a paused owner's read now resumes within 250 ms in `StallTest`. Where the working servers themselves take over about 100 ms, it cannot, and takes about twice their time.
We have not timed such a pause on starved real processes. In `verify owner-crash` on eight cores, reads resumed within 56 to 82 ms of a pause or a cut.

The first draft counted only the gaps before replies, and lost the recovery from a stall: it answered 0.4% in seconds 10 to 20, against 79% before.
Links are new after a stall, so we take it that the client had seen no gaps. Slow handshakes and the delays that servers report now count too.
With that, and with the rig's load lowered from 5,000 to 3,000 queries a second for the crowded machine, it answered 93%, against 85% before. Those are single runs, and neither build was normal within 10 s there.

`StallTest` still allows 100 hedged keys of 1,500 while most servers are behind, where it first allowed none. All servers are behind after a cold start, and `verify owner-crash` rightly demands that backups help a slow owner then.

## The targets

`bin/simulate overloads` at 45d3d746, with seed 1, on storage nodes. Two of the 72 cells did not finish in the time that we gave them: floods of hits at 288 loops with 20 KB.

| Target | Result | Verdict |
|---|---|---|
| Cold keys or a cold restart: 70% of storage's capacity is kept, and a light client loses nothing | Cold keys 75 to 104%, a restart 68 to 98%. Nothing lost | **Missed** in 3 of 24 cells, all restarts with skewed keys |
| A third killed: half are answered in seconds 2 to 12, and all from second 15 | 59 to 100%, then 94.5 to 100% | The second half is **missed** in 3 of 12. The worst was 97.7% before |
| A flood of writes: a light writer loses none, with a p99 under 250 ms | None lost. 144 to 185 ms with 9 and 72 loops, 267 to 330 with 288 | **Missed** in the 4 cells of 288 loops |
| Any flood: goodput of 80%, and no unknown outcome | Writes 98 to 150%, hits 104 to 174%. None unknown | Met in all 22 |
| Normal 10 s after the cause | A p99 of 2 to 150 ms, and 275 after one stall of 288 loops | **Missed** in 1 of 58 |

The drafts above had 235 and 236 ms at 288 loops. We chose the curve on such single runs, and that margin did not hold.
