# A move in one commit of the controllers

## The problem

A move should have a p99 of 10 ms, and had 16 to 22. Timed in the leader, its steps' medians were: prefetch 0.3 ms, release 1.3,
the grant's commit 1.5, the install 1.7, the fence's commit 1.3. Each waited for the one before.

A move also returned before its new owner served, and `MoveTest` had been weakened for that. The new owner now says when it
serves (M2), which costs 0.4 ms, and the test has its earlier form again.

## Options

| | Judgement |
|---|---|
| Commit a block of tokens ahead | A restored copy would count the block as issued. Storage could then no longer show it that a grant was forgotten (I4), and two servers would serve. Not built. |
| Commit the grant beside the release | Keeps three commits in a row, and saves only the release. Not built. |
| Serve on a barrier, in place of the fence's commit | The map still waits for that commit, and so do the clients. Not built. |
| **Lend the next token without committing it** | Storage still shows every forgotten grant. The install runs beside the release, and one commit follows. |

The price is one case that storage cannot decide: its highest token is exactly the reserved one. That is what a leader leaves
when it dies in mid-move, and also what a restore leaves that forgets one move. Halting would turn some ordinary changes of leader
into recoveries. So the new leader asks the servers (M5), which takes no longer than their reconnecting unless one is silent.

## What went wrong on the way

- Waiting out a silent server's term is not enough, since it goes on serving on storage's word (L10). Its range must be taken with the grace.
- Marking that range in the leader's memory does not survive a second change of leaders. So one command expires the silent and frees what was released.
- A greeting is no check-in: the old session may still deliver the grant. The first renewal is one.
- `TurmoilTest` found that a leader which waited for the servers dropped their requests for fresh tokens.

`witness.pml` holds with these rules (10 million states), and catches four planted bugs. The simulation catches one, in a story of its own.

## Measurements

`bench catalog --runs 1 --objects 100000 --duration 30s --rate 16000`, on an 8-core virtual machine, three rounds in turn. "Before" also lacks
the other work of those days, such as quicker commits.

| ms | Move p50 | Move p99 | Query p99 |
|---|---|---|---|
| Before | 7.3; 8.4; 9.3 | 16.9; 22.1; 21.4 | 1.57; 1.81; 2.05 |
| After | 6.2; 5.1; 5.6 | 14.7; 11.2; 20.6 | 1.54; 1.26; 1.79 |
| After, with no moves | | | 1.37; 1.22; 1.16 |

Both aims are missed. A lone write in the same runs has a p99 of 4.2 to 5.9 ms, and a move is two such commits in a row and three
round trips. In a run with each step timed, on a busier host, the install alone had a p99 of 9.4 ms and the commit alone 8.2.

Moves add 26% to the median run's query p99, where 20% was the aim. When moves were switched on and off every few seconds in one run, they
added 70% or more. Only 0.03% of queries wait for ownership. The rest queue on the server's one core, where moves raise the compiler's
time from 14 to 22 ms a second to 25 to 32, and the lease's thread from 3 to 8. We have no experiment with only one of these left in.

Pacing the copy did not clearly help. In eight alternating steps each, the median query p99 was 1.4 ms with no moves, 2.4 with pages of 64 KiB back to back,
1.9 with a millisecond between them, 2.5 with 24 KiB every 0.4 ms, and 2.3 with 256 KiB. Like steps differed threefold. A pause would hold a large
range to 50 MB a second, so we kept none.
