# A server that was welcomed got no map

A review suspected it, and an independent test of 0.4.0 showed it on real processes.

## How it showed

All controllers died between a new server's welcome and its first map. A new client whose only address was that server could not start until they were back.

## Cause

The map followed the first renewal. Servers pass maps to each other, but find each other only in a map.

## Fix

A process gets the map ahead of its first welcome, on the same ordered link. If the leader's budget for maps is used up, it names a peer instead. A peer's address inside the welcome would have changed a message.

## Cost

The first welcome waits for the map's bytes. When hundreds of servers join at once, the leader can have neither budget nor a peer to name, and the old gap remains for those.

## Test

`WelcomeTest`. It used to hold the link from the first map on, which would now hold the welcome too. It holds everything after the welcome instead.

The new order of messages also failed a case of the controllers' `HistoryTest`. There a restarted stand-in for Raft named a leader that had died before it started, which JRaft cannot. The stand-in no longer does.
