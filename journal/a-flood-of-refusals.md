# A flood of refusals

Status: the cause is known, and the bug is open (`AdmissionTest`). A fix is in commit 2c6e72dc, on the branch `tried-caller-probe`, and is not shipped.

## The problem

A flood of one server with two threads had two million errors. Its 600 clients were a closed loop, so they could not offer more than was answered.

## The cause

Steps 2 to 4 are read from the code and shown in `AdmissionTest`. We did not trace them in the flood itself, where the errors ended within the warm-up.

On an idle machine of 32 cores we got 2,343,000 with values of 200 B, and 164,000 with 20 KB. All but 378 came in the warm-up. With 200 B, one of five processes had none, and another 1,638,000.

1. The flood begins on a cold server, which sheds misses: 86,000 to 96,000 keys in a run. Some reads wait for three quarters of their timeout.
2. Their client then takes the overload for a lasting one, and refuses each read that gets no turn in 20 ms.
3. The caller asks again at once. With 256 reads open, that is up to 12,800 refusals a second for each client.
4. The overload counts as lasting until under a fifth of the reads are refused. So it can keep itself going, although the whole queue takes under a second.

So the count is of refusals, and not of lost work. The server's rate hardly suffers. But an application that retries at once sees errors long after their cause.
In `AdmissionTest`, 2,000 such callers of a server that answers 2,000 a second had 309,000 refusals in the three seconds that began ten seconds after one stall.
An earlier test had 100 callers, whose queue was too short to show it.

## Options

From inside a client, such callers look exactly like a large surplus from outside. Only an experiment tells them apart.

| Option | Verdict |
|---|---|
| Let reads queue again now and then | A true surplus would wait for seconds each time. Not built |
| Make the wait grow with the share of refusals | A tenfold surplus would wait for 200 ms. Not built |
| Try a longer wait, and see whether fewer reads come | It breaks the limit of 20 ms on a refusal. Not built |
| Try a shorter wait, and see whether more come | Built: 10 ms in every third half second. Two rises in a row, by 1.4 times, end the overload |

The last one passes that test. In one run of the flood with 20 KB, it had 17,000 errors against 164,000, which is within the spread of the processes.

## Why it is not shipped

An independent test fooled it with a true surplus that pulses every 0.75 or 1.5 s, in 3 of 12 phases. Refusals then took 3.75 s again. Periods of 1, 2 and 3 s held.
On real processes it saw no gain: closed loops of 60,000 and 150,000 recovered at once from freezes of 4 and 5.5 s, with it and without.
The short period should be drawn at random, with three rises for a proof. The scenarios of overload have not been run on it either.
