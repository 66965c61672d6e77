# `locate` followed a drained server's map

An independent test of 0.4.0 found it. A client that seldom called `locate` named a server that had left 15 s before.

It took its map from a linked server that had drained. That one answers pings but gets no maps, and the client asked a second server only at every tenth call.
It now asks one whenever a second has passed since it last did, which costs such a client one more ping for each call.
The answer of a call is still as old as the call before it, since `locate` never waits.

`LocateTest.aClientThatSeldomAsksDoesNotStayWithADrainedServersMap` shows it.
