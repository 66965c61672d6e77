# `locate` followed a drained server's map

An independent test of 0.4.0 found it. A client that seldom called `locate` named a server that had left 15 s before.

It took its map from a linked server that had drained. That one answers pings but gets no maps, and the client asked a second server only at every tenth call.
It now asks one whenever a second has passed since it last did, which costs such a client one more ping for each call.

`LocateTest.aClientThatSeldomAsksDoesNotStayWithADrainedServersMap` shows it.

## The answer was still as old as the last call or two

An independent test of that fix called `locate` every 3 s, and twice got the server that had left. Only a call made the client ask, `locate` never waits, and a newer epoch then waited for a quiet second.

Every client now leaves a request for the next map open at a second server too. If that one answers first, it becomes the source. A client that has ever called `locate` asks both again at once, and others after a quiet second.

Pinging a second server each second was the other design. It would cost every idle client messages for ever, and the pings would keep its read leases alive.

It costs a client that talks to one server a second link, and a change of the map can arrive twice. A client's very first `locate` can still miss the later of two changes that came within a second. If both servers drain at once, only calls of `locate` find a third.

Tests: the last two of `LocateTest`.
