# A copy from before step 2 of "Lost disks" never catches up

Found by a model that tested the operator's procedures. It is safe, and **not fixed**: only the message and the manual now say what to do.

Deleting the ledgers draws a new lineage, so the older copy takes its peers for strangers. It could discard its files once they commit without it. But a lineage is all that tells two
histories of one group apart, and the older one may hold the very writes that were given up. We would not delete those unasked.

`BadDiskTest.aCopyFromBeforeTheLedgersWereDeletedCatchesUp` shows it, and is expected to fail.
