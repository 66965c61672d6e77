# Witnesses never learned of added controllers

## How it showed

A model that tested changes of membership started with one controller, added two, and killed the first. It then revoked 48 keys with one storage node down,
and put back an older copy of a second node's folder. All 48 read as granted again, with health at 200.

The same root showed in two more ways. After all controllers were replaced as documented, running servers could look up no route.
And a replaced controller that booted again cut every long-running node off from the real ones.

## Cause

Every caller had its own list of controllers, which grew only from replies to that caller. The witnesses' replies carry no list, so they never learned.
And any controller's "not the leader" *replaced* the list, however old that controller was.

## Fix

`KnownControllers` is one list for each process. A leader's word replaces it, and any other word only adds. The controllers of the newest sign of life (I3)
and the configured addresses always stay, so a leader that has just been deposed cannot take the real ones away. A witness that has not reported for 6 s says so in `/health`.

We considered numbering the lists by log position. That changes five messages, and the controllers and placement have two logs whose positions do not compare.

The warm-up runs a made-up controller inside the cache server. It needed a list of its own, or its address would have replaced the real ones.

## Tests

`ControllerListStoriesTest.witnessesAndGatesOutliveTheOnlyControllerThatTheyWereGiven` and `KnownControllersTest`. All three cases pass on real processes.

## Cost

None in formats. A process remembers at most 64 addresses that no leader has confirmed.

## An outage that we could not repeat

Once, on 0.2.0 at a load average over 150, all writes failed for 40 s after a cache server was killed, with controllers that had replaced the first three and then restarted. No logs were kept.
In three later runs of that script, at load averages of 100 to 120, writes resumed after 1.9, 2.3 and 2.1 s. `LeaseTest.controllersThatReplacedTheFirstAndThenRestartedReplaceADeadOwner` plays the same steps, and passed at once. The cause is unknown.
