# Six changes on one machine

Repeaters, storage's threads and budget, direct loads, copies in Python and Node, cheaper fronting and the end of terms without storage were built side by side on 32 cores. At the first try none was merged.

## Why the first try failed

All were tested in the same half hour, on a machine with five times more work than cores. There a slow test could not be told from a broken one. Writing them had taken less time than we planned, and the machine was the limit.
The commit that we then put forward had passed the whole suite here, and failed it elsewhere: a write after a loss of guards took 2,045 ms of its 2,000, and `SnapshotsIT` failed with its message cut off.

## The second try

| Option | What happened |
|---|---|
| Each change runs the tests that it may touch | The first try. Most of the scenarios would have run six times |
| **Stack all six, and run the whole suite once** | Chosen. There were three conflicts, and one run showed what all six broke together |
| Let other work use the cores that the suite leaves, at idle priority | A mistake. The host took up to two thirds of our CPU, and it cannot see priorities inside the machine. The run took 44 minutes in place of 31, and three scenarios failed in a way that proved nothing |
| Lend cores exclusively, through a queue | Results could be trusted, but the machine was half idle while jobs waited up to 15 minutes. Most jobs ask for more cores than they keep busy |

That run had 4,132 tests pass and 7 fail. The only clear fault of a new change was the onset of a crowd in `FanOutTest`.
The fronted commit that had [waited 13 s](bugs/a-fronted-commit-waited-13-seconds.md), for which we had taken cheaper fronting out, was the fault of its test.

The changes' first forms are 755baa98..45879bd4, 755baa98..5517adfd, 14ddb419..c45dfaa8, 05c56d2c..161b2ab5, 84aabc8b..05c56d2c, and 2bc9991b with 0ab8ce68.

## What reading found after the tests had passed

With the six changes and their fixes, the whole suite passed on a quiet machine. An independent record of 5.7 million reads and 1.3 million writes under faults, over 27 minutes, had no wrong answer.
It did not try repeaters turning off on full cores, the growing room for copies, the flush threads' new priority, TLS, or a full disk.

Two independent readings of the same code then found six ways to a wrong answer: a repeater's leased absence, a board on a network file system, a change of user on one connection, an enum's label, `front alter`, and a prepared miss under another isolation level. Each needs a narrow window or an unusual set-up, which no record under faults had met.
Each has a fix and a held test, but no independent test has tried those fixes on real processes. The readings cost no CPU, so we should have begun with them.

A third reading, of the changed tests, accepted these differences. `WriteWindowTest` has other bands for a flood, which follow from the budget. `LeaseTest` expects one lapse in an outage of all storage. `ExportIT` runs with a smaller heap, so that an export can still be held.
