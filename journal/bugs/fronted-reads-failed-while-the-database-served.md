# Fronted reads failed while the database served

Status: fixed. Test: `FormerPrimariesTest.aPrimaryThatRefusesLoginsStillGivesLeasesAndMisses`.

Independent tests of 0.5.0 found these on real processes. Their scripts hold now.

| Trigger | Cause | Fix |
|---|---|---|
| Logins take 2.5 s, the primary is 100 ms away, or it is in a smart shutdown | Each lease needed a fresh login within its 1.8 s | [A lease needs none](../the-successor-fences.md) |
| The database has no free connection, after a burst of misses | A reader that could not log in rested last, and so was called first | It hands its batch to a reader that has a session, and stays away for 0.5 s |
| A dump is loaded beside a dead primary that had once been promoted (found by reading) | Timelines of unrelated databases were compared | A loaded dump is an heir, whatever its timeline |
| The manual's recipe for a rename | It held the table's lock during the 2.3 s of the closing, and the gateway gives up after 2 s | The recipe closes the generation first. [The script](../scripts/fronted-primaries.patch) follows it, and had no failed read in three migrations. The recipe needs the schemas of 0.6.0 |

A reader's thread also ended for good at an unchecked exception. It now fails that batch and goes on. Nobody has seen such an exception, and no test plants one.
