# A link that had healed still stretched a killed client's write

An independent test of [the allowance for slow links](a-slowed-link-refuses-every-write.md) found it. A link had been very slow, and healed. The client's next call was a grant, which the network held while the client was killed.
It undid a revocation 2.2 to 2.6 s later. The promise is 1.5 s.

## Cause

Only a reply changed `RoundTrip`, so the first call after the healing got the slow link's time.

## Fix

A write gets that time only once a call that left after the write began has been answered. If the link has healed, that reply is fast, and ends the allowance.
Until then it gets 1.5 s. If the link last took over three quarters of that, it waits for a ping instead of being sent in vain.

Letting the round trip age was the obvious fix. But a link can heal a millisecond after its last slow reply, so any age is too long.

## Cost

Where a round trip takes over 1.1 s, a small write takes two round trips, or three if an older ping is out. From about 1.35 s on it is refused if its timeout is shorter than that.
An independent test showed those refusals, and we keep them. Without the ping, a client sees the same on a link that is still slow and on one that has just healed. Any deadline that lets the write cross the first breaks the promise on the second.
A link that heals between the ping and the write cannot be told from a slow one.

## Test

`WriteStoriesTest.aKilledClientsGrantExpiresInTimeIfItIsTheFirstCallAfterTheLinkHasHealed`, with three idle times.

## Since 0.5.0

The ping and its cost are gone. [Roll calls](../roll-calls.md) order a killed client's write whatever its deadline, so the 1.5 s is no longer promised. The test stays, and the revocation still stands in it.
