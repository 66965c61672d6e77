# A small commit beside the floor

**Not shipped.** The experiment is f2cba71b, whose `lab/run.py commit` runs it. Evidence: one run on an idle machine of 32 cores. Its two repeats were lost to a mistake in the script.

## The problem

A hot key's readers wait for its commit, and a value of 200 B took three times as long to commit as in `commit.c`. The aim was 1.5 times.
The floor wakes four threads on a write's way, and we wake ten. Since [the earlier attempts](a-quick-commit.md), each group has a peer loop of its own, and a loop can be [visited](callers-that-send.md): another thread takes its lock and does the work, so that nobody is woken.

## The experiment

Three nodes without TLS took 400 writes a second, after 14 s of warming. Each variant ran three times for 0.8 s, in turns within that cluster. All ran on loops that are locks, so the first row is not quite the shipped code.

| Variant | p50, µs | CPU a write, µs |
|---|---|---|
| No visits | 1,777; 1,568; 1,670 | 3,170 |
| JRaft's intake thread sends the appends | 1,571; 1,618; 1,459 | 2,750 |
| A follower's log thread sends its answer | 1,311; 1,653; 1,590 | 2,830 |
| JRaft's apply thread applies, and the last voter's answer releases the reply | 1,370; 1,722; 1,515 | 2,650 |
| **All of those** | 1,332; 1,471; 1,376 | 2,400 |
| And no intake thread, by reflection | 1,593; 1,338; 1,330 | 2,540 |
| And the log with `O_DIRECT` and `O_DSYNC` | 1,516; 1,511; 1,417 | 2,730 |
| The floor, with direct writes; with our kind of sync | 527; 583 | |

Every process stamped its steps into one mapped file. These are the differences between the steps' medians, in µs. Where replicas work side by side, the last counts.

| Step | No visits | All visits |
|---|---|---|
| The load generator's timer is late | 104 | 102 |
| To the leader, and encoding | 130 | 97 |
| Through JRaft, until both appends have left | 195 | 179 |
| To the follower | 165 | 106 |
| To its log | 101 | 70 |
| Writing and syncing | 444 | 470 |
| Back to the leader | 159 | 131 |
| What is left of applying, and the release | 199 | 112 |
| To the caller | 173 | 109 |

## What we learned

**The aim is missed: 3.2 times the floor as it is, and 2.6 with every visit.** Only all visits together are outside the first row's range.

- 1.5 times the floor is 790 µs. Our sync and the four trips between processes take more than that with all visits. So no change to the hand-offs inside a node can reach it.
- We had priced a hand-off at 50 µs and expected the intake thread to be worth one. Removing it gained nothing that we could see, and nor did direct writes.
- Each step that remains takes about 100 µs, which is all that the floor has left if its sync takes as long as ours. We take this for cold caches: each of three groups wakes every 7 ms. We did not count misses.

## Why it stayed out

It would take 0.3 ms from a commit, and a quarter of the CPU at this low rate. But the machine would then run on JRaft's threads, some of which hold JRaft's lock, and a visitor's timers ring late, which the gate's 5 ms of grace relies on.
That needs the fault tests of a new mechanism, and one run is too little to ask for them. It is the next thing to try: first the three visits that hold no lock of JRaft's.
