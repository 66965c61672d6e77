# The journal

An entry records one decision or one bug. It describes the code as it was then, and its figures are of that commit.
For the product as it is today, read [the manual](../README.md#documentation).

- Start with [fencing-and-leases](fencing-and-leases.md) and [snapshots-by-ages](snapshots-by-ages.md).
- Each `bug-*.md` says who found a bug, how it showed, what caused it, how it was fixed and which test shows it.
- An entry marked **Not shipped** describes code that is only in the history. [Starting from the release](starting-from-the-release.md) says why.

These designs were built or begun, and are only in the history:

| Design | Commit | Entry |
|---|---|---|
| The thin transport on the JDK's selector | 051a6a11 | [a-thin-transport](a-thin-transport.md) |
| Holding the reads of a key that is being written | 5d493c13 | [one-fetch-for-a-crowd](one-fetch-for-a-crowd.md) |
| A spell of writes in the class archive, never measured | d91d7713 | [warming-up](warming-up.md) |
| One message for a round of fronted commits | 0dda0bdd | [fronting-tables](fronting-tables.md) |
