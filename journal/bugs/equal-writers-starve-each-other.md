# Hundreds of equal writers starve each other

**Fixed.** The benchmark showed it: a cold cluster refused 11 to 24% of a load's first writes.

## The trace

`bench catalog --objects 20000` on eight cores had no error with 16 clients. With 320, the first pass left 25 to 30% of its keys unwritten, in three runs.
The benchmark gives storage and the controllers two cores there, and they were saturated. But the loader keeps only as many writes open as are mostly answered in half a second, so none should wait until it is refused.

## Cause

A server's `WriteWindow` serves first the link that has lately offered least. One that has offered twice as much as another stands 2.8 s behind it. Among hundreds of light links such differences are mere chance.
While any queue stands, the unlucky links' writes are turned away after 500 ms. Each resend counts as offered too, which puts them further back, until their client gives up. Coldness only supplies the queue.

## What we tried

Failed writes of about 18,000, in a simulation of two servers with 320 clients and values of 20 KB. Storage takes 1,200 a second. Sixteen clients lose none as shipped.

| | 300 writes open | 600 |
|---|---|---|
| As shipped | 125 | 314 |
| In order of arrival, which protects no light writer | 0 | 73 |
| A quarter of the head start | 45 | 285 |
| A write that was turned away no longer counts as offered | 9 | 33 |

On real processes the last still left 19% unwritten, in one run. So it is no cure, and there may be a second cause. We did not keep it, nor test it beside a flood.

## Fix

There was a second cause: the window closed to one write while cold storage was slow. [A budget for writes](../a-budget-for-writes.md) has both fixes and their figures.
Only a link that has offered less than half of what is typical now gets a head start, and all others go in the order of arrival (`Ranks`).

Beside one very heavy writer, hundreds of equal ones all count as light, and are ranked by chance as before. That matters only if they overload storage by themselves. We have not run it.

## Test

`OverloadTrialTest.hundredsOfEqualWritersThatKeepStorageBusyAreAllServed`, which was expected to fail before.
