# Renewing a lease from storage

## The problem

With all controllers down, every lease lapsed after 6 s. From then on each read went to storage and each write was refused: at peak load that
failed 50,000 queries. And since a lapse was that costly, the term had to be long, so a dead server's ranges took no writes for 7 s.

## Options

1. **Ask storage for each batch of hits** whether the token is still the guard. This was the plan, and it needs no clock. We dropped it before building it, for three reasons.
   Read leases cannot rest on it, and they answer over half of all reads, so the load on the servers would double at the moment of the fault.
   Every query would wait for a quorum round at each storage group that its keys touch. And linked reads, listings and conflicts would each need a second, waiting path.
2. **Let cache servers vouch for each other.** That is a second consensus, with a membership that only the controllers know.
3. **Let storage's answer renew the lease**, for 540 ms from the question (L10). The one who takes a range that nobody released waits 600 ms
   after the fence. The hit path does not change at all: it asks the same lease the same question.

We built the third. It rests on the drift bound, as every hit already does. It costs a takeover 0.6 s, and storage ten small reads a second
for each server and group, only while no controller answers. A recovery (I6) already worked this way: fence first, then outwait the leases.


`bench WORKLOAD --fault kill-controllers` on an 8-core virtual machine, with two servers at 70% of the highest load. No lease lapsed, and no read failed.

| Workload, queries/s | Query p99 before, and through 60 s without controllers, ms | Failed writes |
|---|---|---|
| `catalog --objects 50000`, 35,400 | 4.5 and 5.5; 4.3 and 6.6 | 0; 0 |
| `tables`, 88,000 | 6.6 and 25.6 | 83 |

The refusals in `tables` came at a steady rate and said that a range was not being served, which fits a move that the outage caught halfway (see below).
We did not find out whether that range also explains the p99.

## What the first design missed

- **A range that becomes ready during the outage.** Storage's word covers the ranges that were asked about, but there is one lease for all. So a
  tenure begins only within the controllers' term. Spin finds the stale hit without that rule.
- **Who must wait.** We first waited if the range's shown owner had lost its lease. Restored controllers can forget that a grant was fenced, and
  then show the owner before it. Now every fence waits unless this very leader saw the range released.
- **The leader's marker** (I4) guards the last position for nobody, so its owner was always told no. It now names that owner.
- **Asking by token** fails while a fresh token is on its way. The question names the holder: a guard can leave a holder and come back only if the holder released it.

Storage's witnesses and PostgreSQL's gate needed no change. The question is an ordinary read, so it fails on a leader that the witness has
refused, or on another instance of the database. One assumption grew: a server that is cut off together with a former primary now goes on writing to it, where
before it only went on reading.

## What is left

A range that the outage catches between two owners is the subject of [a-move-that-falls-back.md](a-move-that-falls-back.md).

One silent storage group lapses a server's whole lease while no controller answers. A lease for each group would put a lookup into every hit.

## How often to ask

At first every server asked every group ten times a second. At the target's size that is 155,000 questions a second, and with 108 groups the lease's thread took 41% of a core.
A yes is good for 540 ms. A server now rests after a round that every group confirmed within 50 ms, so it asks every 300 ms. `TakeoverTest` counts the questions.

A fixed pause of 300 ms would have let leases lapse wherever storage needs over 240 ms. So a slow round, a silent group and a fallback all bring the old pace back.
The price is the first stall after a quiet time: a group that suddenly needs over 200 ms has its positions suspended until it answers, where it had 400 ms.
