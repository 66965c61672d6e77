# Slow reads kept a hot key paused

An independent test of 0.5.0 saw it [with 600 clients](../where-the-time-goes-in-0.5.0.md), and another found the cause on one machine.

## How it showed

A key in 80% of the queries was written 400 times a second. Once any one cache server was slow, even one that did not own the key, its writes took 0.75 s, and 2.6 s at p99. They had taken 68 and 166 ms.

## Cause

A read asked for a pause of writes in its third round, or in its second after 400 ms. But one changing key cannot spoil a read: the others only have to be confirmed after it, which takes up to three rounds by itself.
So every slow query paused the hot key for nothing. Those queries overlapped, and each asked for up to 1.6 s, so the key was nearly always paused. A write could also wait twice, on arrival and before storage.

## Fix

**The client asks only where it helps** (`Churn`). Rounds and elapsed time no longer decide.

- Pauses begin once the keys beside the busiest have changed twice in all. A change of an answer that was itself young counts double, so two hot keys are still paused in the third round.
- An answer that takes over 400 ms counts as a change if it is young, unless it is a deputy's or a miss.
- If only two keys have changed, the one with the youngest answer is spared until the other has changed four times.
- A read in steps pauses from its third run. Its second run reads the first one's keys together, so a pause there was nearly always in vain.

The server is unchanged. It holds a write for one term at each of its two gates, whatever the client. [A tighter bound](#a-tighter-bound-at-the-server) starved readers, so clients of 0.5.0 cause this bug until they are upgraded.

## Figures

The tester's script has 200 clients, 1,000 queries a second, round trips of 2 to 60 ms, and one of five servers answering in 200 to 800 ms. It ran on four cores of a machine whose other cores were full. Each row is 25 s, and the calm p99 is from the 25 s before.

| Build | Hot writes, p50 and p99 in ms | Calm p99 | Paused writes a second |
|---|---|---|---|
| 0.5.0 | 755; 2,596 | 166 | Not kept |
| **As shipped** | **59; 295** | **113** | 2 |
| The client's rule, before slow young answers counted | 66; 128 | 408 | 0 |
| The same again | 66; 437 | 122 | 0 |
| The same, while another test shared the cores | 74; 1,137 | 3,361 | 3 |
| That and the server's bound, before any key was spared | 66; 435 and 70; 414 | 175 and 126 | 2 and 6 |
| That and the server's bound | 71; 306 and 81; 408 | 128 and 130 | 2 and 18 |
| The server's bound alone, with clients of 0.5.0 | 284; 852 | 180 | 387 |
| The same, but a reader's third request is not cut short | 326; 1,731 | 155 | 406 |

The target was a p99 within three times the calm one. The median is back at its calm value in every run, but **the p99 missed that in three of the seven undisturbed runs of the client's rule**, at 3.1 to 3.6 times. The one run of its last form had 2.6.
A single pause of 400 ms holds 160 of the 10,000 writes, and so sets the p99 by itself. We infer that such pauses come from queries which also name one of the few other keys that are written several times a second.
The 437 ms came with no pause at all, and we did not trace it. A recall at the slow server, as a repeater, would fit. With so much noise, these runs cannot show that sparing gains anything. In the simulation the hot key then has under a quarter of the paused positions.

The queries' own p99 was 1.5 to 2.2 s. In each of the three runs before slow young answers counted, one or two of 25,000 timed out, and none did in the others.

## A tighter bound at the server

We built one (45e43e95): a pause that had kept 64 writes waiting let them go at 400 ms. We had reasoned that a reader needs stillness only for a round trip, and that the rest would get through by luck. That was wrong.
An independent test found that reads which 0.5.0 answered now timed out, with 200 writes a second to each key or tag.

| Read, and its round trip | Timed out on 0.5.0 | With the bound |
|---|---|---|
| A listing of one tag with 10,000 keys, 40 ms | 0 of 50 | 15 of 15 |
| Three keys, 450 ms | 0 of 25 | 11 of 12 |
| Three steps, 200 ms | 0 of 26 | 7 of 14 |

A listing needs stillness for all of its pages, and several keys' gates opened out of phase. A starved reader also goes on pausing until it times out, so the writers gain little.
We then let a reader's third request keep its whole term (ab7b27a5). Those reads were answered again, though the last two took twice as long as on 0.5.0. But among hundreds of slow readers one always insists, so the bound had lost most of its use. We took both out.
A server cannot tell a needless pause from a needed one. Only the client can.

## Options that we did not take

| Option | Why not |
|---|---|
| Pause once any two keys have changed, or in round 5 | The tester's patch, with a p99 of 668 to 1,271 ms. One write of any other key pauses the hot one |
| Give writers a turn as long as their wait, at both gates | It bounds the share of time, but a write still waits 1.6 s. It also lowers the chance that several keys are still at once |
| Find the busiest key by the distance between its versions | Versions count a whole range's writes, and jump at every move |

We first counted changes to find the key to spare. A read sees each key change once a round at most, so slow reads always found a tie.

## Cost

A read of two keys that both change all the time can take one more round. The same test found that our first rule cost distant readers more, since they had always paused in their second round.
Counting slow young answers mended most of that, and sparing a key only among two mended more. Each cell has the median, and the reads that timed out.

| Read, and its round trip | 0.5.0 | The first rule | With young answers | As shipped |
|---|---|---|---|---|
| `MGET` of 12 keys with 5 writes a second each, 450 ms | 1.4 s; 5 of 30 | 37 of 42 | 1.4 s; 6 of 30 | 1.4 s; 4 of 39 |
| Three keys with 200 writes a second each, 450 ms | 2.0 s; 0 of 20 | 3.1 s; 3 of 12 | 3.1 s; 4 of 14 | 2.2 s; 3 of 23 |
| Those in three steps, 200 ms | 1.7 s; 0 of 23 | 2.8 s; 0 of 15 | 2.7 s; 0 of 18 | 2.5 s; 0 of 22 |

So the second row is still worse than in 0.5.0, and we have not traced why. We kept the rule, since the old one let any slow server stop the hot key's writes.
No message or format changed. No answer rests on a pause, so there is no model.

## Tests

`SnapshotStoriesTest` has `slowReadsPauseNothingForOneHotKeyAndAnotherThatChangesOnce` and `ofTwoKeysThatKeepChangingAReadPausesTheOneWithFewerWrites`. Both fail on 0.5.0. `aSlowReadOfManyKeysThatWereJustWrittenPausesThemInItsSecondRound` fails with the first rule. `WritePausesTest.aReaderGetsItsWholeTermHoweverManyWritesWait` keeps the tighter bound out.
