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
- The key with the youngest answer is spared until the others have changed four times.
- A read in steps pauses from its third run. Its second run reads the first one's keys together, so a pause there was nearly always in vain.

**The server bounds it, whatever the client** (`WritePauses`). A pause that has kept 64 writes waiting lets them go at 400 ms, and they are not held again.

## Figures

The tester's script has 200 clients, 1,000 queries a second, round trips of 2 to 60 ms, and one of five servers answering in 200 to 800 ms. It ran on four cores of a machine whose other cores were full. Each row is 25 s, and the calm p99 is from the 25 s before.

| Build | Hot writes, p50 and p99 in ms | Calm p99 | Paused writes a second |
|---|---|---|---|
| 0.5.0 | 755; 2,596 | 166 | Not kept |
| The server's bound alone, with clients of 0.5.0 | 284; 852 | 180 | 387 |
| The client's rule alone | 66; 128 | 408 | 0 |
| Both, before any key was spared | 66; 435 and 70; 414 | 175 and 126 | 2 and 6 |
| Both, as shipped | 71; 306 and 81; 408 | 128 and 130 | 2 and 18 |

The target was a p99 within three times the calm one. As shipped it was 2.4 and 3.1 times, so **one run of two missed it narrowly**.
A single pause of 400 ms holds 160 of the 10,000 writes, and so sets the p99 by itself. The runs differ mostly in whether one came. We infer that these are queries which also name one of the few other keys that are written several times a second.
For the same reason, these runs cannot show that sparing gains anything. In the simulation it takes the hot key's share of the paused positions from a half to under a quarter.

The queries' own p99 was 1.5 to 1.8 s in every variant. One query of 25,000 timed out in the run with the client's rule alone, and none in the others.

## Options that we did not take

| Option | Why not |
|---|---|
| Pause once any two keys have changed, or in round 5 | The tester's patch, with a p99 of 668 to 1,271 ms. One write of any other key pauses the hot one |
| Give writers a turn as long as their wait, at both gates | It bounds the share of time, but a write still waits 1.6 s. It also lowers the chance that several keys are still at once |
| Open a gate at 64 writes, with no least time | 160 ms for this key, which would meet the target. But a reader whose round trip is longer than that would never see two such keys still, and a tag under a bulk load could not be paused at all |
| Find the busiest key by the distance between its versions | Versions count a whole range's writes, and jump at every move |

We first counted changes to find the key to spare. A read sees each key change once a round at most, so slow reads always found a tie.

## Cost

A read of two keys that both change all the time can take one more round, and two more if it is slow. A slow read of two keys with over 160 writes a second each no longer gets a pause of 1.6 s, and needs some luck.
No message or format changed. No answer rests on a pause, so there is no model.

## Tests

`SnapshotStoriesTest` has `slowReadsPauseNothingForOneHotKeyAndAnotherThatChangesOnce` and `ofTwoKeysThatKeepChangingAReadPausesTheOneWithFewerWrites`, and `WritePausesTest` has `aBusyKeyIsPausedForTheShortestTermWhateverItsReadersAsk`. All fail on 0.5.0.
