# A commit that the fronted database lost is still read

The manual admitted it, and an independent test showed it on real processes: after a fail-over to a standby that lacked a commit, hits showed that commit until their lease ran out, for up to 2 s.

## Fix

A hit asks nobody, so the only way is never to keep a value that a successor may lack.

- **A crash.** A writer of a fronted table now waits for the local flush, even with `synchronous_commit = off`. The commit that opens a generation flushes all DDL before it. An unlogged table is not kept.
  That [was not enough](a-late-asynchronous-commit-is-read.md), and we later built the second option below as well.
- **A fail-over.** The probe gives the primary's flushed position, and the lowest of the streaming standbys'. A value is kept only if the second has reached the first.
  On a busy database that is seldom so. The owner therefore remembers the position of a key's first fill, forgets it at a drop, and judges later fills by it.

PostgreSQL hides the standbys' positions from plain roles. One function of the superuser, with no arguments, gives the lowest. Granting `pg_read_all_stats` would have shown everybody's queries too.

| Options that we did not build | |
|---|---|
| The fill waits for the standby | It would hold one of four readers for a round trip, which may cross a continent. |
| Leave asynchronous commits alone, and judge by the insert position | Any open transaction moves that position, and a quiet server may not flush it for seconds. |
| Count the slots of standbys that are away | One forgotten slot, or an hour's maintenance, would send every new read to the database. |

## Cost

Asynchronous writers, among them logical subscriptions, pay one flush for each commit. With a standby, a key may take a second miss. A stalled standby keeps new values out of memory until PostgreSQL disconnects it.

## What stays open

Take two runs that are alike until a hit. In one, a backup, or a standby that the primary did not know of when the value was kept, has just taken the primary's place. In the other, nothing has happened.
The cache and the old primary have seen the same in both, so the hit gives the same answer, which is wrong in the first. A copy may be of any age, so no rule for keeping helps.
Only a question to the database at each read would, or a copy that stays shut for 2 s, and we run no code in its readers' sessions.

Tests: `LostCommitsTest` on PostgreSQL, where the open case is expected to fail, and the story "loss" in the simulation, with two planted bugs. `model/front-standby.pml` has the argument.
