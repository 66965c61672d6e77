# Which ranges get fresh tokens first

## The problem

`verify guard-loss` failed in CI: 65% of reads hit after the guards of 5,120 ranges were lost, against 85% before. In the same run, writes took 1.3 and 1.7 s of the 2 s that they are allowed.
On an idle machine they took 0.1 to 0.4 s.

## The hits had not fallen

Our first guess was that reads went to backups while owners were busy. The servers' counters, printed four times a second, showed no dip at all.
The check was wrong. It asked all servers for their reads, and then again, on new connections, for their hits, so the hits' window was shorter than the reads' by two rounds of asking.
That is nothing on an idle machine, and a fifth of 2 s if a round takes 200 ms. It now takes both counts from the same replies, with the same threshold. The failed run's record cannot prove this cause.

## The writes did wait for others

The first refused write made its server ask for a token for each of its 1,700 ranges. A range with a waiting write stood somewhere in that line, at the controller and again at storage.

| Option | Judgement |
|---|---|
| All at once, as it was | A write's wait grows with the number of ranges |
| Only when a write comes | Least work. But a range without a guard cannot renew its lease from storage (L10) or hand its entries over (M1), so it would be a trap for the next fault. Not built |
| **A range with a write at once, the others 640 a second** | The work is the same, and out of the write's way. A server of the target fleet's size is whole again in a second |

In `ScaleTest`, a write now goes ahead after fewer than 200 of its server's 6,700 ranges have been guarded again.

| 256 keys all over take a write after, ms; two losses in each run | |
|---|---|
| Before, load average 16 on 32 cores | 429, 357 |
| After, load average 27 to 47 | 221, 332; 390, 300; 188, 697; 209, 315; 104, 183 |

The last two runs also had the cheaper proxy. The machine's load differed too much for more than "no worse under twice the load".

## What else the hunt found

- On three cores the scenario reported that the former owner's key had changed. The load had written it again, as it does when a write takes over a second. Such keys now bypass the load.
- One scenario keeps 9 to 11 cores busy, and CI runs four on 32. Nearly all of it is waking threads, spread evenly over the processes. The one large item was the fault proxy's scheduler:
  75 to 81 s of CPU in a run of about 400, and 28 to 30 s with two carrier threads. Telling each JVM that it has four cores changed nothing.
- Four scenarios beside builds that took most of the machine, at a load average of 140 to 190, did not fail gently: seven of seven failed, six of them by outages or failed reads, with keys out for up to 81 s.
  The seventh stopped when a server had lost its lease. No answer was wrong. The load adds to this, since it retries every slow key twice a second.

## A line that filled the database's lock

CI refused a tree for 2,045 ms on PostgreSQL, and an earlier run had taken 2.7 s. We logged every statement of the database, with its time, and ran the scenario on six or seven cores.

- **An install stops all writes on PostgreSQL,** since it holds every slot until its commit. One takes 0.15 ms of CPU in a batch, and a call 0.9 ms more.
- **The line took no notice of that.** Three servers sent 1,920 installs a second, however long they took. From 0.2 to 1.2 s after the loss, the install calls of each 200 ms took 110 to 580 ms together, waits for the lock included. Commits of writes fell from about 45 in that time to as few as 6.
- **Its first step left at once,** ahead of the writes that had met the loss, and on code that was still cold.
- **The audit then asked storage about each of the 5,120 ranges,** though a write had already been told that they were lost.

| Option | Judgement |
|---|---|
| A cheaper `install_one` | We guessed at 0.4 ms for each, and at scans over the deleted rows. Neither was there: a write after the loss costs 0.24 ms, against 0.21. Not built |
| A lower fixed rate | It suits one machine and one number of servers |
| The line stands still while any write waits | Steady writes to many ranges would keep it still for long. Not built |
| **Wait for a step's guards, and rest three times as long** | A server's line takes a quarter of the time at most, and its wait includes the other servers' steps. Quick storage still gets 640 a second. A step is given up on after 1 s, so a silent group slows the line to 64 a second and does not stop it |

The line also begins 100 ms late, and the audit passes over the ranges that are known to be lost. We timed the three changes only together. `LostGuardsTest` has a case for each, and all three fail on the old code.

Both builds ran `verify guard-loss --short --seed 1` in turns, three times, on an idle machine of 32 cores. Each turn had three runs on PostgreSQL, on seven, seven and six cores, one of them with every statement logged, and one on storage nodes, on eight.

| 256 keys all over take a write after, ms | Before | After |
|---|---|---|
| PostgreSQL, first loss: median; range | 1,312; 1,009 to 2,265 | 997; 497 to 1,240 |
| PostgreSQL, second loss | 710; 550 to 3,977 | 634; 504 to 937 |
| Storage nodes, first loss | 1,022; 887; 756 | 827; 546; 717 |
| Storage nodes, second loss | 1,214; 1,020; 677 | 764; 802; 797 |
| Runs of twelve that failed | 3 | 0 |

The tail is what went. We aimed at well under a second, and a cold cluster on these few cores still takes about one. Most of the writes' installs end 0.2 to 0.5 s after the first loss, and we have not traced the rest.
