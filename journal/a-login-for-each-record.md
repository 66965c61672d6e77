# A login for each record

Status: current.

## The problem

Behind one name, [the store stayed with a former primary](bugs/the-store-stays-with-a-former-primary.md). That server cannot know that the name has moved, and the successor cannot reach it. Only a new login shows where the name leads.

## Options

| Option | Why, or why not |
|---|---|
| Log in every so often | Cheap, and it ends the outages. But a write within that time is still acknowledged and lost, and a switch-over ends with writers that are let go at once. Kept for idle clusters, and for databases that never had a standby |
| Each cache server logs in before each commit | No write would even reach the former primary. But the logins grow with the servers: a hundred would each keep one going. Not built |
| Log in only while a standby is missing | A promoted standby stops streaming, but in a partition its primary counts it for another minute. Not built |
| Skip the login if the standby is synchronous | Right with one standby. With two, the other goes on confirming the former primary's commits. Not built |
| **The leader logs in before each record** | Chosen. Every acknowledgement already waits for that record (H8), so there is one login at a time for the whole cluster, and no message changed |

The login comes before the controllers' commit, not beside it. Otherwise a level could be in their log with no login behind it, and the next leader would let its answers go.
The model `former-primaries` shows that the login must begin after the report, and not merely end after it.

A login that fails counts as a no. The name may lead to a successor that is still starting, or to one that has no free connection.

## The cost

One controller, one cache server, a gateway and PostgreSQL 15 shared three cores of a busy machine. Logins had no password and no TLS, both of which make them slower. Each figure is one run of conditional writes.

| | One writer, p50 | p99 | 32 writers, a second |
|---|---|---|---|
| 0.5.0, no standby | 9.4 ms | 21 ms | 1,571 |
| Now, no standby | 8.1 ms | 20 ms | 1,174 |
| 0.5.0, with a standby | 7.6 ms | 19 ms | 1,429 |
| Now, with a standby | 22.0 ms | 40 ms | 571 |

An earlier pair of runs with a standby gave a p50 of 8.5 and 25.2 ms. The load on the machine varied, and we did not find out whether it explains the second row's throughput.
A write that was sent at once after the move was acknowledged by 0.5.0, and now ends as unknown.

A database that never had a standby pays two logins a second. An address with several hosts pays nothing, since there an adoption says when the primary has changed. The manual tells those who mind to use that.
A database with a standby now takes no writes while it has no free connection, or after the password in the address has expired.

## Commits that were never recorded

They were never acknowledged, so the successor need not have them. We first thought that the leader could not tell such a report from one of writes which restored controllers have forgotten (H10), and asked for `accept-loss` in both cases.
But a server names all of those in the first report of a session. So the leader keeps that level apart, and lets a successor lack only what came later and is not in its log. It records nothing else while it examines that successor.
A new leader or a new session in that moment still ends in `accept-loss`. The same argument holds for every fail-over, but we use it only where a login has shown that the name moved.
