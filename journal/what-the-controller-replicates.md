# What the controller replicates

## The problem

A move should take under 20 ms at the 99th percentile. Early measurements put a Raft commit at 2 ms at the median and
3 ms at p99 on an idle disk, with a far longer tail on a busy one. Each commit in a move is one more draw from that
tail. A move also has to survive a change of leader at any step.

## Options

| | Controller commits | After a failover |
|---|---|---|
| Log every step: begin, released, fenced | 3 | The new leader resumes each move from its logged step. |
| **Log only what changes an owner: granted, fenced** | 2 | Moves are forgotten. Their leftovers look like ordinary states. |
| Log the grant only, and change the map with it | 1 | The same. |

These were compared by counting commits and reasoning; only the second was built.

The first was the plan. But asking a server to release is not a change of assignment: a server may give up a range
whenever it likes, and a request from a deposed leader can cost time and nothing else. With that step out of the log,
the ledger has no "releasing" state, no move records and no recovery code. A released range with no move goes to
nobody, and the code that places a crashed server's ranges places it. The admin client asks the new leader again,
because its request names the wanted owner, not a step.

The third would show B as the owner while a write of A's could still land. Somebody who has seen `move` return, or
`locate` change, is entitled to think that A's writes are fenced. We kept the commit.

## One name for what a confirmation is about

Confirmations were to name lease, tenure and interval. That needs a tenure number for a merged range, which holds
several tenures, and every rule we tried for it (the highest, the newest) let the two ends disagree about whether a
release was still pending. The token already is a name that is issued once, to one lease. With it both ends apply one
rule: a release stands while the token does, and a new token on a released position is a new tenure. The price is
that a fresh token which crosses a release throws away that range's entries, in a window of about one commit.

That also settled who tracks tenures: only the owner. A range leaves a live lease only by the owner's own release, so
a position that it never released is unbroken, whatever it missed.

## Two streams, not one map

The first sketch put tokens and boundaries in the map, and let servers read their grants off it: one mechanism. But
when storage loses its guards, all 64,000 tokens change, and 1,000 servers and 600 clients would each be sent all of
them, about 2 GB, for news that only the owners need. So the map has only positions and owners, and each server has
its own numbered stream of grants.

## The term is in the log

Deadlines are the leader's, but the term is replicated with each lease. Otherwise a leader configured with 6 s, taking
over from one configured with 12 s, would grant ranges that a server still rightly serves.

## Sessions that resend nothing

A session between the leader and a cache server starts with each side's whole state, and then sends changes in order. So nothing is ever
resent: after any trouble the link is closed, and a new session begins. A range that is written to takes a fresh token every five to ten
minutes, because storage can drop a tombstone only once the guard has passed its token.
