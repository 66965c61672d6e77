# Merged writes share one outcome

Found by an independent test on PostgreSQL with a check constraint. Of 200 forbidden puts, 90 were reported as committed, and 81 of 400 lawful writes were refused.

**Cause.** Queued writes of one key go to storage as one (C5). Only the last was sent, and all got its outcome. That is right only if storage's answer does not depend on what a write holds.

## Options

| Option | Verdict |
|---|---|
| Merge nothing on PostgreSQL | A key would take one write a commit, and each commit also waits for the controllers. That is short of 400 a second |
| Merge nothing while the table has a user's constraint | Needs a survey of triggers, indexes, rules and foreign keys, which in a cache server is out of date as soon as it is made |
| Send them all, to be applied in turn in one transaction (chosen) | The database itself judges each. Readers still see only two states, so marks are unchanged |

After a refusal that one member may have caused, all go again in commits of half the size, until the culprit is alone.

## The same mistake elsewhere

| Place | What was wrong | Fix |
|---|---|---|
| A storage node with a full disk takes only deletes | A put before a delete was called committed, and a delete before a put was refused | A commit with a put never ends with a delete. Deletes go again after "disk full" |
| The first member's short deadline | Storage shed the whole commit as overloaded | The patient members go again. This has no test of its own |
| PostgreSQL's lane halves a failed call only for some SQLSTATEs | A trigger that raised `insufficient_privilege` for one value refused up to 127 other keys | Any lasting error from among the rows halves the call |
| Deferred constraints | A check at the commit passes over a row that was overwritten | They are checked after each write |
| A lock on a row that a foreign key refers to | The whole call timed out | Only the writes that would wait are left out |
| A trigger that skips a row | It looked like a fence | It is a refusal that says so |

A storage node's own batches already told deletes from puts. `BulkWriter` merges nothing.

## The fix caused a new bug

At first the database stored every member, also with no rule on the table. An independent test wrote one key 400 times a second beside a long snapshot, and a third of the writes were refused. Each write must pass all of the key's dead versions, and merging no longer lowered their number as commits slowed down.
The routine now looks at the catalog, under a lock that keeps it as it is, and stores only the last member if nobody has added anything to the table. `RefusalsTest.withNoRuleOnTheTableOnlyTheLastWriteLeavesARowVersion` shows that.

A constraint or an index only judges a write. So with those, each earlier member is tried in a subtransaction that is rolled back, and PostgreSQL removes such a row version under any snapshot.
`RefusalsTest.aConstraintLeavesALongSnapshotOnlyTheLastWritesRowVersion` shows that. Each try takes a transaction id. A trigger, a rule or a foreign key that refers to the table may act on a write, which must last (`whatATriggerDoesForEachWriteLasts`).

**No fix for a slow trigger.** It must run for each write, and a key's writes take turns. So a trigger of 3 ms allows 333 a second, whatever we do. `RefusalsTest.aHotKeysWritesPassASlowTrigger` is expected to fail.

**Cost.** With a user's trigger on the table, that slowdown stays. With a trigger of 3 ms, the same test saw 6,159 of 16,000 writes refused, since the trigger now runs for each. A commit takes at most 128 writes of one key on PostgreSQL.

**Left.** If a commit got no answer, and its resend meets a constraint, all its members end as unknown, which is true. An error that passes by itself, such as a statement's timeout in one write's slow trigger, still refuses the whole call as unavailable, and clients retry.

**Tests.** `OwnOutcomesTest` in the simulation and `model/merged-writes.pml`, each with three planted bugs. On a real database, `RefusalsTest.aWriteThatIsOverwrittenAtOnceMustStillPass`, `aWriteThatIsRejectedTakesNoOtherWithIt` and `aLockOnARowThatOneWriteRefersToHoldsUpNoOther`.
