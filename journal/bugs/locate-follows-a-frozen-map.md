# `locate` followed a drained server's map

An independent test of 0.4.0 found it. A client that seldom called `locate` named a server that had left 15 s before.

It took its map from a linked server that had drained. That one answers pings but gets no maps, and the client asked a second server only at every tenth call.
It now asks one whenever a second has passed since it last did, which costs such a client one more ping for each call.

`LocateTest.aClientThatSeldomAsksDoesNotStayWithADrainedServersMap` shows it.

## The answer was still as old as the last call or two

An independent test of that fix called `locate` every 3 s, and twice got the server that had left. Only a call made the client ask, `locate` never waits, and a newer epoch then waited for a quiet second.

A client that has ever called `locate` now leaves a request for the next map open at a second server too. If that one answers first, it becomes the source. After each change the client asks both again at once.
It costs such a client a second link, and each change of the map twice. If both servers drain at once, only calls of `locate` find a third.

We first did this in every client, which also made the very first call fresh. But an idle client was no longer silent, and `FanOutTest`'s queue after a stall did not drain: the median read took 68 ms, against a limit of 10. We did not trace why so few messages did that, and took it back.
Pinging a second server each second was the other design. It would cost messages for ever, and the pings would keep read leases alive.

Test: `LocateTest.betweenItsCallsItFollowsEachMoveAtOnce`. A client's very first call can still get a drained server's map, and that test is expected to fail.

We then asked the second server only once a client had made no call for a second, which spares busy clients. That made the marked test pass, and failed `ReadsTest.anIdleClientSendsNothing`.
A first call that does not wait can be fresh only if the client has asked before it knew that it would locate. We kept the silence, since every client would pay for a hint that few use.
