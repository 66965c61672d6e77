# The manual's way to move in lost a revocation

Found by a model that followed the manual beside an open transaction.

**Cause.** Step 3 stopped writes with `revoke`, which takes no lock that a writer conflicts with. A transaction that had already changed a row committed after step 4 had read the old one.

| Fix | Verdict |
|---|---|
| `revoke`, then `lock table in share mode` | It waits for open transactions. But superusers, other roles and cascading deletes go on writing, unnoticed |
| Hold the lock until the switch | It ends with the operator's session |
| A trigger that raises | Chosen. Creating it waits for every writer, and it stops every role. A session that has turned triggers off, or that writes to a partition with no such trigger, still passes |

**Test.** `MovingInIT` runs the section's commands as they stand, while a revocation is open.
