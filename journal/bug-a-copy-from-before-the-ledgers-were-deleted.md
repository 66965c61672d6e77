# A copy from before step 2 of "Lost disks" never catches up

Found by a model that tested the operator's procedures. It is safe, and **not fixed**: only the message and the manual now say what to do.

Deleting the ledgers draws a new lineage, so the older copy takes its peers for strangers. It could discard its files once they commit without it. But a lineage is all that tells two
histories of one group apart, and the older one may hold the very writes that were given up. We would not delete those unasked.

We looked at setting its files aside in place of deleting them. But step 2 deletes the only record of the old lineage, so the group cannot show that it descends from that copy. To a replica, the copy looks just like
another cluster's disk, which `BadDiskTest.aDiskFromAnotherClusterIsKeptOut` requires to be refused. A fix needs the lineage in the log, which is a new format, and would help only groups that are founded after it.

`BadDiskTest.aCopyFromBeforeTheLedgersWereDeletedCatchesUp` shows it, and is expected to fail.
