# Doubt about a database stops the work

Three checks settled a doubt by going on, and each had a test that was expected to fail. Each now stops, and its test passes.

## A standby that has yet to replay

A recovery compares the chosen primary with the rows of each standby. A delayed standby may hold a write that it does not show.

| Option | Why, or why not |
|---|---|
| Compare what it has received with what it has replayed | After a restart it reports nothing as received, and still holds the write. Under load a healthy one is always behind |
| Wait until it has replayed the primary's position in the log | A primary that was rolled back writes other records at the same positions |
| **The primary commits a random number, and the standby must show it** | It has then replayed this primary's log past the point where the recovery began, so it holds nothing else |

The number is a row of slot -2, which no count includes: a counted commit could take the place of a missing one. The commit does not wait for a synchronous standby, which may be away.
The number stays the same for one process and one instance. A new one at each look would keep a delayed standby behind for ever. One that an earlier recovery left must not do (`BUG_EARLIER_STAMP_WILL_DO` in `model/recovery.pml`).

Every standby is now ahead at the first look. So `recover` objects only after 10 s of dispute, where two looks used to be enough.

**Cost.** A delayed standby holds a recovery up for its whole delay, unless it is stopped and given up.

## A database with no record of its admissions

Releases up to 0.3.1 kept none. Within one life such a database passed if its admission was merely higher, because a leader's crash can leave that state too. So can a former database beside its restored successor.
It is refused now (`lives OLD_DATABASE` in the models). The cost is one `accept-loss`, if an old leader died in the middle of an admission and the upgrade came next.

## A dump that does not say how many rows it has

The check guessed from transaction numbers whether the rows came in several statements. One large `INSERT` that succeeded among failed ones leaves just what a whole, smaller dump leaves.
So such a dump is taken only if it was loaded in one transaction. A table that a node made, or has written to since, is not affected. The cost is that those dumps load without `--jobs`.

## What no check can see

If the database is rolled back on every host, the controllers lose their disks and every cache server restarts, each disk and memory equals an earlier true state. `recover` is the operator's consent, so its question now says that later writes cannot be checked.
The test that expected a failure there could never pass, and is replaced by one of the question.
