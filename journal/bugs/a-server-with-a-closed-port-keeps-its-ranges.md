# A server whose port was closed kept its ranges, or got them back

An independent test of 0.4.0 found three forms of it on real processes.

## How it showed

- A server reset new connections and kept its old ones. An application that started later had a third of its writes refused, for as long as that lasted.
- A busy linked server whose port was closed was never barred.
- A barred server got ranges on trial after 30 s, though its port was still closed, and their writes stalled.

## Cause

The controllers had no evidence of their own. They weighed complaints against the server's load, so old clients, or a linked application's own hits, outvoted those that could not connect. A ban ended by the clock, so real writes were the probe.

## Fix

The leader dials each server that is complained of, and one other. If only the other answers, any complaint that lasts for 5 s bars the server. It dials on during the ban, which ends only once the port has answered.

The test proposed that the other cache servers report their failed dials. That would need a new message, and they dial only when they relay a write.

## Cost

Up to four handshakes a second for each such server. A server that takes over 3 s for every handshake is now barred for fewer complaints.

## Test

`ClosedPortTest`. The same test found that [a new leader forgot who was barred](a-new-leader-forgets-a-bar.md), and that [a stopped group hid a broken server](a-stopped-group-hides-a-broken-server.md).

## Two closed ports

A review of the fix found that the one other server was always the oldest. If its port was closed too, each excused the other. The leader now tries up to three in turn, those that nobody complains of first (`twoClosedPortsDoNotExcuseEachOther`).
