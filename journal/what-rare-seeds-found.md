# What rare seeds found after the lease changed

## The problem

Leases that storage renews, hand-over without version checks, and reads that overlap a write came within an hour of each other. Each passed its
own model, its stories and the 500 seeds of `mvn verify`. Longer runs then found what only their combination does.

| Found by | How often | What was wrong | Fix |
|---|---|---|---|
| The simulation | 4 of 600 seeds | A server's lease could now end while it was still valid. Its next lease extended clients' read leases on ranges that it had lost, and they read stale copies. | R4 |
| The simulation | 4 of 5,000 | A fill that returned after its lease had lapsed took its age from the tenure, though the next owner had written the key. Handed over, that age tore a snapshot. | Such a fill is young |
| The simulation | 2 of 12,000 | A pause's timer ended its reader's oldest pause, not its own. When a clock's rate changed and two timers swapped, one pause held writes for ever. | Each timer ends its own |
| The audit, on the controllers' `HistoryTest` | 1 of 1,500 | With a term of 2 s, a paused server whose link was reset lost its lease while the database was in doubt. Only it knew of a commit that a rollback had taken. | No early expiry then (L11) |
| The audit, on real processes | Every time | An owner that was cut off from storage and controllers still answered pings, so reads waited 2 to 4 s for its storage read. | It refuses, and clients ask the backup |
| `verify chaos` | 1 of 2 seeds, and again with that seed | A controller's twin had taken over its address, and the original then won the lead over its old links. No cache server could connect to it, and it gave way only when sessions were open but silent. Ranges that were between two owners took no writes for 131 s, while its health said "up". | It gives way after 8 s (`IsolationWatch`) |
| The simulation | 1 of 40,000 | A leader that waited for the servers to check in (M5) welcomed one, which extended its lease, and never heard it renew. It then expired that lease by the time since its own start, a second early. Two servers owned a range. | It dooms the lease, then waits out its deadline |
| The controllers' `HistoryTest` | 2 of 1,500 | A process starts with its gate open to whichever database it finds. A controller that restarted after a rollback, and led before it had ruled, probed and fenced on a database that lacked commits. Such calls raise the counts that show the loss. | A leader first names the admitted instance (H2) |
| The same | 1 of 1,500 | A leader began a life in the database and died before it recorded that. The next one took the higher life as proof that nothing was missing. The test's rollback is a shortcut to that state; real machines reach it by a fail-over, a fail-back and a second fail-over. | Only an admitted life counts (H3) |

## Wrong guesses

- We took the last two for faults of the test's fake database. A trace of each seed showed that the real store starts and compares in the same way.
- The full audit passed on a commit that had the first two bugs. Real processes seldom hit a window of half a second, so it cannot stand in for seeds.
- `HistoryTest` had been pinned to the old term of 6 s, since it expected no lease to end. That hid the fourth. It now runs under both terms.
- The stuck writes looked like the controllers' fault, or the new overload control's. The controllers' state was settled, and the clients' writes ended as unknown
  with no refusal logged. A write has no timer until it has passed the pauses, so they could only be there.
- The leader that nobody reached looked like one that storage had not vouched for, since it issued no token and logged nothing. No server logged a lapse either: storage
  kept their leases valid, which hid that no controller did. A heap dump settled it. The leader was vouched for, and had never had a session.
- A fixed wait before giving way would pass the lead around for ever while all cache servers are down, and each new leader skips 65,536 tokens or more. Hence the doubling.

## A check that raced the sharder

`thousand-servers` required 48 to 80 ranges on every server after growth. It failed in 3 of 13 runs on busy machines. Two servers had 30 and 36 ranges, and eight
times the mean load: the sharder had relieved them, as it should. The check had passed only by looking before the sharder's second round. It now lets a busy
server with a hot key hold fewer, and also requires every server to be up.

That exemption had no floor. The status now counts the ranges that the sharder has taken from each server, and a hot one may lack just those.

What delayed the look was a cold newcomer that was barred for 30 s: see [a-slow-or-unreachable-owner.md](a-slow-or-unreachable-owner.md).

## A planted bug that got away

With R4 taken out, a seed failed at first, but after unrelated changes none of 1,000 did. The case needs a cut that ends within the 0.54 s after its
lease has expired, and cuts had random lengths. More seeds would have hidden how seldom the rule was tried. The simulation now has a fault that ends the cut
at that very moment.

## A second look at seeds 293, 540 and 1216

The known issues still said that the test rig had been blamed for these seeds of `HistoryTest`. They had shown the two bugs of H2 and H3 above, which were fixed then.

We took both fixes out again. The three seeds still passed, since later changes have shifted their runs, so they no longer guard anything. Held cases do: two fail without the first fix, and a third fails once the second is out too.
On 64416010, seeds 0 to 3,499 passed under both lease terms.
