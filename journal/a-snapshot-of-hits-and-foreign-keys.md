# A linked snapshot with a few foreign keys

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: three rounds in turn for each commit, on a busy machine. The simulation catches a planted bug.

## The problem

A linked snapshot first ran on local hits alone. One foreign key, such as a shared model, spoiled that run, and the function ran again through the client, for every key.
In a permission service the p99 went from 0.2 ms to between 1.1 and 2.8.

## Options

| | Judgement |
|---|---|
| Give the client's `SteppedRead` a source of local answers, with spans of their own | One proof, but the client's public surface gains an interface for one user, and each local step pays for a query. Not built. |
| Run locally first, and mix only in a second run | The first run ends in an exception, which costs as much as the whole snapshot. Not built. |
| **Run inside the client's snapshot, and put the hits in front of its view** | The client proves its own answers, as ever. A hit must have held since the run began, and is looked up again after each step that the client answered. |

That is the argument which a plain linked read already used, and it shares the lookup. A hit that has changed is no longer a hit since the start, so the next run asks the client for it.
From the third run on the client gets every key, since only it can have writes paused. All runs share the client's deadline; before, the second run began a new one.

## Measurements

A snapshot of 25 steps of one 200-byte key, under one of 200 tags, from one thread. Two of the keys are foreign in the second row. The median of each of three rounds, in µs:

| | 7c8a25b4 | Now |
|---|---|---|
| All local | 6.3; 6.5; 10.4 | 4.8; 6.7; 10.8 |
| Two foreign keys | 30.4; 31.3; 35.2 | 7.8; 12.4; 17.2 |
| The plain client | 25.7; 29.1; 32.0 | 19.0; 22.9; 29.6 |

All 5,000 keys fit in the client's leased copies here, which flatters both the old way and the plain client. The aim of 1.25 times the local cost is missed: it is 1.6 to 1.9 times.
What is left is two steps of the client, and the second lookup of the hits before each.

We feared that opening a client's snapshot would slow the local case. The one large cost was the stack trace of the exception that ended it, which now has none.

## Closing the gap

We timed the parts of the same snapshot on a machine of 8 cores that ran nothing else, all ways in turn every few milliseconds. Of the 5 µs that two foreign keys added, the client's two steps were 1.6.
They replaced two hits, of 0.4 each. The other 4 were the 23 second lookups.

| Option | Judgement |
|---|---|
| Look the hits up again once, at the end | The function would see answers that are not yet proven (S6). |
| Read leased copies outside the client's snapshot | It saves 0.9 µs more. But a key that is not leased would be fetched twice, or need a proof of its own. |
| **Remember when each foreign version was first seen** | A version that was seen before the start, and again now, held at the start (S2), as every hit did. No hit needs a second look, and nothing else changes. We chose this. |

| Medians of three rounds, in µs | All local | Two foreign keys | Times local | The plain client |
|---|---|---|---|---|
| Before | 10.2; 10.6; 10.1 | 15.2; 15.0; 14.9 | 1.41 to 1.49 | 35 to 36 |
| After | 9.7; 9.4; 10.1 | 11.4; 11.0; 12.3 | 1.17 to 1.22 | 33 to 35 |

Rounds of a second for each way had given anything from 1.0 to 2.9 on that machine, whose speed drifts. A foreign key that is absent, has just changed or is a listing still costs the second lookups, from that step on.
