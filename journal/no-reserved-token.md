# No reserved token, and tokens that age only for tombstones

**Shipped in part.** This entry describes the tree of 03daedd8, which was never released. The removal of the reserved token ships, and so does ageing only after a delete. A token also ages once it has used a 16th of its versions, so that an outage of the controllers finds most of them left. Nothing ships for running beside nodes of the last release.

Evidence: one run of each commit, on a busy machine. The counts are firm, and the times are not.

## The problem

[Lending a move the next token](a-move-in-one-commit.md) saved one commit, 2 to 3 ms at the median. It cost two rules, a second way for a new
leader to be vouched for, and about 300 lines. Reading the code showed two more costs.

- Any other use of a token during the loan voids it. The target then installs twice, replaces its own guard, and loses the cheap hand-over (M1).
  Every written range took a fresh token every five to ten minutes, so at 64,000 ranges we expected that in 66 to 88% of moves.
- A guard that was lent and never granted stayed in storage. In a later outage of the controllers it made all of its server's ranges lapse.

## The long run

Three cache servers, 64,000 ranges, 200,000 small keys written once, then 500 moves a minute in minutes 0 to 4 and 5.5 to 9.5.

| | 7c8a25b4, tokens young | 7c8a25b4, tokens ageing | Now, either period |
|---|---|---|---|
| Installs in storage, for 2,000 moves | 2,037 | 49,222 | 2,011 and 2,012 |
| Entries that storage had to confirm | 23 of 6,388 | 106 of 6,314 | 0 of 12,469 |

Ageing was as large as predicted, about 200 installs a second. The loss of the cheap hand-over was not: 1.7%, where we expected two thirds or more.
A server sends the second's requests for tokens in one batch, so three servers make three commits a second, and a loan of some milliseconds
rarely meets one. The estimate counts one commit for each range, which needs 100 to 200 servers. We did not run that many.

## Options

| | Judgement |
|---|---|
| Hold back fresh tokens during a loan | One more rule, and the orphaned guard stays. Not built. |
| Age tokens only after a delete, and keep the loan | Ends most voided loans, but not those of overlapping moves. The leader's second path stays. |
| **Both: no loan, and ageing only after a delete** | A move is two commits of the controllers and one install. Any token above the last one issued halts a leader, with no exception. |

The target for a move is a p99 of 20 ms, and the loan's p99 had overlapped with that of the plain way all along.

## What had to stay

- Logs hold the commands `Moved` and `Distrust`, and joins and transfers that skip a token. They must replay to the same tokens, also on a replica of the other release.
- A leader of the last release still asks for an early fence. A new server ignores that, and the leader goes on after 100 ms.
- The last release can leave storage one token ahead of sound controllers. New controllers rebuild themselves from storage in that one case. Our first
  version also did so from a halt, and so would have taken over from a second set of controllers at work.

## What we did not expect

The simulation stopped catching two planted bugs in M7. A target used to offer its token from the first step of a move, and now only between the two commits.
For one bug, a new fault strands a grant with nobody able to install it. The other now needs a merge while the offer stands, so it has a story of its own in `FallbackTest`.

The price was higher than the 2 to 3 ms at the median that we had counted on. On `catalog`, in three runs each in turn, a move's p99 rose from 12.4, 14.7 and 13.1 ms to 21.8, 20.5 and 23.3, just over the aim of 20.
A move now also begins with a read of storage ([moving-only-to-a-fit-server.md](moving-only-to-a-fit-server.md)), and we have not timed the two apart.
