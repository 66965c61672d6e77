# A restart while a group was being founded wedged it for good

Found by a model that tested storage's disks. Random kills during growth hit it in 2 runs of 3.

## Cause

A replica's folder is made at once, but its founders were first stored with its first boot. A node that crashed in between reopened the folder with no founders, and took placement's
repeated list for mere addresses. With all three in that state no replica had voters, and a new cluster never started.

## Fix

A list that names the node itself now gives founders to a replica that has none, and the replica starts again with them. That is what the same list does on an empty disk, so admission's argument is unchanged.

Storing the roster sooner would have been shorter, but would leave the clusters that are wedged already, and a crash between the folder and the file.

`BadDiskTest.aGroupThatCrashedBeforeItStoredItsFoundersIsFoundedOnceItIsToldAgain` shows it. It costs nothing.
