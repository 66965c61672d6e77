# Dropping a large table

**Not shipped.** This entry describes the tree of 03daedd8, which was never released.

Evidence: tests on a real cluster, with a dropper that dies after each of its batches, and with 20,000 grants beside rivals.

## The problem

The documented drop deleted a table and its grants in one batch, so it was refused from 1,024 grants on.

## Options

| Option | Why, or why not |
|---|---|
| Raise the batch's limit | Any limit is met by somebody, and a batch holds up its tag's other writes |
| A write that deletes a prefix | A new command for both stores, the cache's key sets, recalls, backups and the checkers. Its cost has no bound |
| Delete the grants first, and the table last | Readers see a table that has lost half its grants, for good if the dropper dies |
| Mark the table as dropped, and remove it last | Every reader and every listing must know the mark, and the name stays taken until the sweep ends |
| **Delete the name and leave a note in one batch; sweep afterwards** | Grants were already keyed by the table's id, so without the name nothing leads to them |

The product needed no change. The drop is one small batch at any size, and no longer meets a conflict whenever a grant is added beside it.
The sweep needs no checks: a grant checks the table's version, so none can follow the drop, and ids are never used again.

An application that lists grants in another way, such as by grantee, must look up the table in the same snapshot.
