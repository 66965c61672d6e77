# A move that falls back

## The problem

With all controllers down, owners go on under storage's word ([renewing-a-lease-from-storage.md](renewing-a-lease-from-storage.md)). But a range that had been released
and was not yet served took no writes until the controllers were back, and all its reads went to storage. At 500 moves a minute about one outage in twenty catches a range so,
and one during a drain catches sixteen. In one run of `tables` it refused 83 writes.

Such a range is in one of three states. The old owner A has released it and its guard stands. Or the target B has put in its own, early or under a grant. Or B has, and A never heard the request.

## Options

| Option | Judgement |
|---|---|
| Commit the move first, and let A and B finish it between them | The cleanest, but a tenure would serve before its fence is recorded, which I5 forbids for the sake of restores. It would replace all of M4 and M5. |
| B finishes alone | Clients follow the map, which names A. They would need a second way to route. It also does nothing where B has no token. |
| A takes writes but caches nothing | Needs no clock. But conditional writes, listings and marks all rest on a tenure, and the range's reads would stay at storage. |
| A spare token for A with each grant | It must lie above B's. Two reserved tokens change how old logs replay, and M5's one doubtful case becomes two. |
| **A serves again, under its own token or one that B gives up** | Built (M6, M7). Clients, storage, the map and the log do not change, and an ordinary move does no more work. |

## Why it is safe

A fallback is like the tenure of a server whose lease has ended: it lasts 540 ms from each yes of storage. So whoever comes next must wait the 600 ms of L10, which would ruin ordinary moves.
Hence a release became a promise for 1.5 s, and a fence that is in within 1.2 s needs no wait.

## What the first design missed

- **A late release looks prompt.** A new leader asks, and at once hears a release that A sent long before. Only the first answer to a request of the same session now counts.
- **A's own old writes.** A new tenure normally has a new guard, which fences them. Under the same token it does not, so A waits for them, and stays out if it has given one up.
- **A grant revokes the range from A** before B's fence is recorded. A story with a drain showed that A had forgotten the range by the time B's offer came. It now remembers it for as long as the map names it.
  The same story found that B's guard often replaces B's own unused early one, not A's.
- **An early guard offered after a grant.** Spin found this in 14 steps: B is granted the range under a fresh token, has yet to install it, and offers the early guard. Both then serve. 5,000 seeds had not found it.
- **The lent token comes back as A's own.** On real processes, B's guard fenced one of A's writes, A asked for a fresh token, and got the reserved one, which it could not install. It then knew
  nothing of the guard that B's offer named. A range now remembers its last guard across fresh tokens.
- **Two moves to one target.** B remembered only its latest early guard. With a second move open, its offer for the first range named its own unused guard, and A refused it for as long as the controllers
  were away. The independent audit found this on real processes, with 30 moves open. B now remembers the last 64.
- **A reader that is paused between its two checks.** C1 takes a lease that is valid now as proof that the tenure was good a moment ago. A renewal proves nothing of a fallback, so its end
  voids the lease as lookups under way see it (`RevocableLease`). We found this by reading. The simulation has one thread, and cannot.

Ordinary seeds seldom reach a fallback: of five planted bugs, 160 of them caught one. Negative seeds now cut the controllers off in mid-move a dozen times each, and catch two of four in 100.
The other rules have stories in `FallbackTest`, and the model catches seven bugs.

## Results

The final rules passed 20,000 new seeds, 6,000 of them negative. `verify controller-outage` kills the controllers on either side of a release, and none of 278,000 operations failed.

One run of `bench tables --fault kill-controllers` on an 8-core virtual machine, at 46,900 queries/s (70%), failed no query but refused 3 writes, and its p99 went from 5.6 to 27 ms. The refusals came
20 to 30 s into the outage, in a spell in which all queries were slow, so no move was to blame. We suspect a lease that lapsed because storage was late, but did not keep the logs.

## Three gaps

The range still stayed out in three cases. Two had one cause: an offer rested on what storage had told B, and only on what A still remembered.

| Gap | Options | Now |
|---|---|---|
| Storage lost its answer to B's install, so B knew neither that its guard was in nor what it had replaced | Have storage repeat its first answer, which changes both stores' formats. Or let the controllers say who came before | A grant names the lease that the map showed, and B offers any token that it was given. A's own question installs it. The record of replaced guards is gone |
| Storage lost its answer to a write of A's, which was given up at the release | Keep a list of such writes, and send them again at the fallback. Or do not give up | A write is resent for as long as its range could fall back, which is until the map changes. The fallback already waited for open writes |
| A heard of the commit, and B did not | Tell A only after B has confirmed, which adds a round trip to every move. Or have A pass on what it knows | A turns the offer down for good and sends its map, and B falls back in its place |
| B dies too, or cannot reach A | A could take the range by force under a spare token | Not built. A cannot tell a dead B from one that serves, and no dead server's ranges take writes without the controllers |

The model has two more planted bugs, and the simulation one. The new rules passed 1,700 seeds, 1,200 of them negative. `FallbackTest` has a story for each closed gap; no run on real processes has been aimed at them.

A lease's question used to share storage's reader threads, and its limit, with the reads that a lapse sends there, so one lapse could feed the next. It is now answered on the loop, from room of its own.
We found that by reading, and cannot say that it caused the three refusals above.

Four runs of `bench tables --fault kill-controllers` then failed no read and no write. The p99 went from 10 to 11 ms at 30,000 queries/s. At 46,700 it went from 4.0 to 21, from 15 to 71, and from 23 to 17.
The worst of these had one stall of 1.5 s, in which a lease lapsed for 100 ms. Queries were slow before the lapse, and we did not find why. Before the last run, the benchmark's moves had dialled the dead
controllers for each of up to 256 requests, which took a fifth of a core beside storage. They now try again together. The p99 differs fivefold between runs with no fault, so the aim of twice is neither shown nor refuted.

## What is left

- Writes to the range wait about 2 s, or 3.5 s if A never heard the request, and it starts cold.
- The range stays out if A or B fails as well, or the link between them. So it does if a third server has heard of the commit and neither of them has, for that server's clients.
- The leader's wall clock now matters as the servers' do: it must not be set back while that machine is suspended.
