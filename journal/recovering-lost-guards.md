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
