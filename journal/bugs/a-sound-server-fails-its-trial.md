# A server that was sound again failed trial after trial

An independent test of 0.4.0 found it on real processes.

## How it showed

One server's port was closed for 12 s, beside 40 clients. Afterwards it was barred again 2 s into each trial, for twice as long each time.

## Cause

A client dials a server only when it has a key for it, so it kept its record of the outage through the ban. Its first key on trial went to a backup while the link opened. The outage's second of grace was long over, so the client complained at once, and on trial one complaint convicts.

## Fix

A client forgets an outage that no key has met for 15 s.

## Cost

A client that reads a server's keys less often than that never complains of it.

## Test

`SecondReadsTest.anOutageThatNobodyHasMetForLongCountsForNothing`.
