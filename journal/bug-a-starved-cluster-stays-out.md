# A starved cluster stays out for more than 30 s

This is not fixed.

## How it showed

[restarting-everything.md](restarting-everything.md) and [a-fleet-that-fell-onto-storage.md](a-fleet-that-fell-onto-storage.md) recorded it.
We saw it again in the short `controller-outage`, on 18 cores with a load average of about 200. Keys were out for up to 57 s. Nothing was stale, lost or applied twice.

## Where the time went

| Step | Seconds |
|---|---|
| The controllers' JVMs start | 5 to 8 |
| They are admitted, and elect | 12 |
| The first leader gets no answer from storage, and gives way | 7 |
| The second leads, until two servers lose their leases | 14 |

One server's lease lapsed about 20 times in 30 s. With no controller, each of storage's answers must come within 540 ms (L10). Once one is late, every read goes to storage, which makes the next one later.

## What changed, and what did not

A leader no longer waits for every group (I7), and a slow group no longer lapses the whole lease (L12). Neither helps when all of storage is slow.
A longer grace in L10 would, but every takeover waits it out, and must end within 3 s. Having storage answer renewals before other reads is still the step that we would try next. We had no quiet machine to measure it on.

## Test

`TakeoverTest.hitsGoOnWithNoControllerWhileStorageTakesMostOfASecond` is marked as expected to fail. It shows the lapse, but not the loop, since the simulation has no CPU.
