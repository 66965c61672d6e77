# The journal

An entry records one decision or one bug. It describes the code as it was then, and its figures are of that commit.
For the product as it is today, read [the manual](../README.md#documentation).

- Start with [fencing-and-leases](fencing-and-leases.md) and [snapshots-by-ages](snapshots-by-ages.md).
- Each `bug-*.md` says who found a bug, how it showed, what caused it, how it was fixed and which test shows it.
- An entry marked **Not shipped** describes code that is only in the history. [Starting from the release](starting-from-the-release.md) says why.
