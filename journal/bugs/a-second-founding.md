# Controllers that went back to just after `create` founded the cluster again

The controllers' disks go back to a moment between the operator's word and the end of the founding, and storage is empty. They finished the founding, and served an empty cluster under the old id, so even running clients called every key absent.

## Fix

Only the leader that took the word finishes a founding. Any other waits for the same command again. A `create`, `restore` or `import` that is still running repeats its word by itself, so an election in a founding costs nothing.

| Option | Why, or why not |
|---|---|
| Storage keeps the id before the controllers commit it | It needs a new step on both stores, and an emptied store looks like one that never got it |
| A second word may change whether the cluster is closed | Our first version. A `create` after an interrupted `restore` would have opened an empty heir, which clients follow |
| **The word lapses with its leader, and a second one must agree** | Chosen |

## Two tests that were wrong

The old test put the controllers' log back to each entry, beside empty storage that answers. With the fix it failed at the third entry, which ends the founding. From there on, that storage is one that went back with the controllers, which no node can see. Storage that was really emptied has no group that answers, or on PostgreSQL another id.
We first only read that, and kept the fix out. `DiskDisastersTest` now shows it with real placement, at a moment that the seed draws from the whole founding. `SecondFoundingTest` keeps the entries before the third, and shows the third as a case of the assumption about machines that all go back.

That story then failed in 9 of 30 seeds. The stand-in for Raft never loses a log, so wiped nodes got their groups back from nowhere. With the logs gone too, 200 seeds hold, and the planted bug that lets the word outlive its leader is caught. `founding.pml` has the same bug.
