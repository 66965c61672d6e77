# A write window never reopened after storage had become slower

An independent test of 0.4.0 found it on real processes. Release 0.3.2 did not have it.

## How it showed

A storage node died, so commits had to wait for one that was 50 ms away. The owner then committed about 20 writes a second and refused the rest, with storage idle, for as long as writes kept coming.

## Cause

The window takes whatever a commit needs beyond its *base delay* for a queue. The base rose only while the window was calm, or at its least size. At a steady 100 ms the window was small and always full, but above its least. So it never learned the new base.
The one test of a slow disk used 300 ms, where the window does reach its least.

## The options

One server cannot tell slower storage from the queue of the other servers. Each of these was reasoned or tried on a model with 20 servers and one queue, 90 s into a flood:

| Option | Verdict |
|---|---|
| Let the base expire, or widen the window on trial | Reasoned only. Each server would take the others' queue for the base |
| Each server drains its window at a time of its own, and times a write | Tried. The mean commit rose from 99 to 412 ms, and was still rising |
| Storage reports its queue in each reply | Reasoned only. It needs a new message, PostgreSQL cannot send it, and a queue may stand in the links |
| **All servers drain at the same readings of the wall clock** | Chosen. The mean commit took 103 ms, with no loss of goodput. Clocks that differed by 100 ms made no difference |

## Fix

A window that has refused writes for 5 s closes to its least for the first half second of every ten, and takes the shortest commit as its base. Those commits do not change the window's size, or a whole fleet would burst at the probe's end. The lightest writers pass as usual.

No answer depends on the clocks. If they differ by more than the probe lasts, a flood gets the second row's queue.

## Cost

In `bin/simulate overloads`, whose clocks are not synchronized, the flood's goodput is still 98 to 151%. The light writer's p99 with 20 KB values and 9 or 72 loops rose from at most 185 ms to between 147 and 277 ms. Seven of the twelve cells meet every target, where eight did. With synchronized clocks, the two worst of those cells had 236 and 239 ms.

## Test

`WriteWindowProbeTest`. Without the probe, storage at 100 ms got 400 of 5,000 writes, and at 180 ms it got 56.

The first draft of the test proved nothing. Its window was idle when storage slowed down, so the old code took a sample at once, and it failed only because its rounds let the window grow too slowly.

## What is left

A full window whose writes all wait for under half a second refuses none, and so does not probe. Those writes are slower than they need be.
The simulation now has [a general check](../service-in-a-steady-state.md) that finds this bug.
