# Light links first, and a crowd that is slowed without being shed

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: `WriteFlowTest`, `WriteGateTest`, and runs of `verify surplus --short` and `bench flash` on idle machines of 8 cores.

It replaces the gate, the queue's order and the margins of [flow-control-for-writes](flow-control-for-writes.md).

## The problem

`verify surplus` failed 2 runs of 10. Beside 600 flooding links a light client's writes took up to 8 s or were refused, and now and then a write was left unknown.
`bench flash` failed thousands of writes while it loaded a new cluster. There were five causes.

| Cause | Cure |
|---|---|
| Links took turns in a queue. With 600 links a turn came every 2 s, and a write may wait 1 s | Every other turn goes to the write whose link has the least open (shortest queue first). The others go to the oldest, so none starves |
| A fair share is a multiple of what is free, and a crowd leaves one write's worth free | A link must leave 512 KiB free for each doubling of what it holds. Large writes have their own memory, and wait for it in turn. The spare place and the floor are gone |
| A write that had queued for 100 ms was shed, and sent again after 50 ms. A window cannot fall below one write, so 600 clients resent 20 KB values as fast as the servers could read them | The server keeps the write, and tells its client to send less, as ECN does. After a real refusal the pause grows fourfold |
| Each loop kept at least 32 commits at each group. With 20 KB values, that alone was a queue of 200 ms at storage, where no write can pass another | A commit counts once for each 4 KiB, up to four times |
| The store's own window halved whenever a commit took over 250 ms, down to one write. A cold group is that slow at any load | It stops at 256 KiB |

One more write was left unknown in the runs that followed. It was on a detour that fell silent for a moment, and the client closed that link once the direct one answered. Such a link is now kept.

The benchmark's loader was at fault too. It kept 2,048 writes open with a timeout of 5 s, and six cold JVMs on two cores commit under 100 a second at first. It now starts with one write, and grows while writes are quick.

## Options and wrong guesses

| Tried or weighed | Result |
|---|---|
| Turns among links for small writes at the gate | Not built. A write that waits there already takes its memory, so each would have to ask first, which doubles the messages of an overloaded server. And equal turns are what had failed in the queue |
| Fair queueing by bytes | Not built. The light client of the scenario writes 100 KB a second, and an equal share of a cold cluster among 601 links is 70 KB or less. What makes it light is that it has little open |
| The new gate, order and signal, with 32 commits as before | The light client's p99 stayed at 2.6 to 4.0 s beside the crowd. Its writes waited at storage |
| Marking a write by a timer of 100 ms | Nearly every write was marked, and with storage 600 ms away the window fell to its least. A write is now marked at its turn, if it waited 50 ms longer than storage takes |
| Taking each marked write's bytes off the window, as for a refusal | The same collapse. A mark only cuts by 30%, once a round trip |
| A margin of three times the slowest answer, time in the owner's queue included | It refused a plain loop that fitted its timeout. A write in that queue can still be refused in time, so only other answers count, and twice |
| Keeping the last sixth of the timeout wholly for storage | The same loop failed |
| A window that starts at 4 MiB, and may grow fivefold in a round trip | A simulated server that can commit 6,000 writes in the test committed 2,300 to 3,700. It commits 3,600 to 3,900 with a start at 256 KiB and doubling |
| A window of at most 512 KiB | 4,400 to 5,000, but it cannot keep distant storage busy |

## Figures

Each cell lists runs of `verify surplus --short` alone on 8 cores. The machines' speed varied by half from one hour to the next.

| A light client's write, p99 in seconds | Before | After |
|---|---|---|
| Beside 16 links at four times the capacity | 0.99; 0.91 | 0.53; 0.59; 0.54; 0.61; 1.37; 0.69 |
| Beside 600 links | 2.0; 2.6, and 2.9 to 7.8 on an earlier day | 0.80; 1.6; 0.93; 1.9; 1.5; 2.2 |

Those runs came before the window that earns its size and the store's floor. With both, `bench flash --objects 10000` failed 272 and 80 writes in loading, where it had failed 10,000 and 14,000 on that machine.

## What is left

In half of the later runs the 600 clients committed next to nothing in their first two seconds, while the servers were idle. We did not find why.

Two runs of `surplus` at once on 8 cores failed three times in four: storage held elections while it took a value of 16 MiB, and reads timed out that had met no queue.

A starved server still spends a third of its time on refusals, and with a timeout of 300 ms it leaves about one write in 170 unknown.
The cure is probably a window that follows what has been committed lately, in place of both `WritePace` and the marks. It needs a way to tell a queue from a slow key and from distant storage.

## What is weaker than before

Another model's review of the tests found one loss. Beside a flood of writes of 8 or 12 MiB, another link's largest write used to enter at once, through the spare place. It is now next in line, and can be refused after a second.

## Reads that no server had refused

In one run of `surplus` on a loaded machine, 39 of 2,700 reads in the flood of misses ended as `TIMEOUT` or `UNAVAILABLE`. They had spent their 5 s at servers that seemed silent, or following moves, and had not been refused themselves.
The same servers were refusing the client's other reads all the while, so they were alive and overloaded. A late read is now blamed on the overload if a server that owes it a key has shed any read of this client since it began.
That corrects the reason only. The flood itself is served badly on cold servers: in four runs side by side, 90 to 822 queries a second were answered, of a capacity of 404 to 737.
