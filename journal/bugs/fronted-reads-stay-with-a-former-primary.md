# Fronted reads stayed with a former primary

Status: fixed, and [fixed again in another way](../the-successor-fences.md), which replaced all that follows. Tests: `FormerPrimariesTest`, the episode `thawed-primary` of `verify front`, and `model/front-primaries.pml`.

An independent test promoted a standby, left the former primary running, and revoked a grant on the new one. The cache servers served the grant for as long as the test looked, and their health said "up".
They never reopened a session that worked, and a former primary renews leases as well as any. The manual assumed "one primary at a time", which is just what a fail-over does not ensure.

An open session cannot learn that it has been replaced. Only a new connection follows a name, and only another host can say that it was promoted. So a lease now needs a fresh login at each host (F14).

## Options

| Option | |
|---|---|
| End only the lease | A prototype stayed stale, since misses came from the same former primary. |
| Fail misses once the lease's request has failed | A frozen primary holds up that request too. When it thaws, the readers may be answered first. So each miss is judged when it returns, by the age of the proof. |
| Each server logs in for each lease | Right, but a hundred servers make 250 logins a second at each host. |
| Only the relay logs in | With no relay, or a paused one, the others need a second rule, and the relay's word needs an age that no clock of the database gives. Not built. |
| Record the login in a sequence | Every database would need a superuser's `front setup` first, and a read-only one could not set it. Not built. |
| **Servers show their logins in `application_name`** | Chosen. There are no roles and no new objects. A login that was not shown at a server's last look began after that look, so its own clock dates it. Whoever finds none logs in. |

The price of sharing is that a lease counts from the previous request, about 400 ms earlier. So a database that stalls ends the hits that much sooner.

With the clock held, twenty servers make about one login for each round of renewals, in place of twenty.
In real time, a hundred lease loops in one process made 10.7, 10.3 and 10.1 logins a second for about 222 leases a second, over loopback with no TLS. That is what each server's own login every 10 s comes to. Slower logins overlap more, and so are shared less; we did not measure that.

## What the independent test found in the first version

| Finding | What became of it |
|---|---|
| A successor with no free connection passed for no primary, and reads were stale with no end. | A refusal by a running server now fails the canvass, unless the host can be asked in another way. |
| A lone primary with no free connection failed every read. | Each host's last login is kept. Asking over it would prove nothing about a name that moves, and "our server is full too" is likely at both ends of a fail-over. But a request to cancel takes a new connection and no login, so if it reaches the kept session, the name still leads there. |
| A standby whose transactions are serializable by default refused the question, so a drill's host never counted as a standby again. | The session sets read committed. |
| With 300 ms each way to the successor, reads were stale for 1.9 s. | Stated as an assumption at first, and fixed since: see below. |

## A distant successor

A login and its question take five round trips, or 3 s at that distance, and the successor's first commit waits only 2.3 s. Even once a server had the answer, it only stopped renewing, so its lease ran for up to 1.8 s more.

| Option | |
|---|---|
| Count a lease from the oldest word of any host that answers at all | A standby that falls silent would then fail all reads until its login had timed out, and one 300 ms away would leave no lease long enough to use. |
| Leave a query waiting at each standby until it is promoted | The news takes half a round trip. But each server has a statement running there for good, which conflicts with recovery unless it commits in a loop. Not built. |
| Have the successor's closing wait for locks that the servers hold there | It still ends in a timeout, for a server that is cut off, and every failover's first commit may wait for it. Not built. |
| **Ask over the kept session at each renewal, and let a rival void the running lease** | Chosen. It needs no new connection and no new object in the database. |

The news now takes at most one and a half round trips, the next tick of the lease 0.1 s, and a paused client's copies 0.5 s. So the bound is a round trip of about 1.1 s, where a whole login had to fit into half a second.
With 300 ms each way, real processes were stale until 0.41 s after the revocation before the change (1.9 s in the first report), and not at all after it. That is one run each. On the merged tree, the first report's script found no stale read with 150, 300 and 450 ms each way, in one run each.

It is still a bound on time, and no design can do without one: a successor that nobody can reach looks like a standby that has died. `FormerPrimariesTest` keeps that case as expected to fail, and the promises state it.

## What stays

A name that moves to a copy that was already running is followed within 2 s, where before it might never be. That copy's commits in those 2 s may go unseen, since nothing tells it of the move (`CrashesTest`).
It could stay "closing" until a relay sits there. Then every commit to a fronted table would take 2.3 s in every clone that has no cluster, for good, and a clone with a cluster of its own would still not wait. We did not build that.
