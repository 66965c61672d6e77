# A closed cluster opens with two sources, or half of one

The first three were found by independent tests on real processes, and the others by a review of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Files were made again under the same names. One share had the old and one the new, and a revoked grant was served | The source was named by its files' names | It is named by the hash of every file's bytes | `SharedJobsIT.aShareOfFilesThatWereMadeAgainDoesNotJoinTheFormerOnes` |
| Two shares listed `eu/part-0` and `us/part-0` in different orders, and half the keys were absent | Only last names were hashed | The same | `SharedJobsIT.filesWithOneLastNameAreToldApart` |
| An import opened a restore that 0.3.2 had left unfinished | Any source took that release's mark for its own | Only a restore does, which scans every position | `ClosedClusterIT.noImportTakesOverAnUnfinishedRestoreOfAnEarlierRelease` |
| Shares could mix two backups of one second | A backup was named by its cluster and time | Its name has the hash of all parts | `HalfRestoredIT.anotherBackupOfTheSameSecondIsAnotherSource` |
| A file that changed during its import and was put back left its other keys behind | The hash was compared after the writes, and files are read back by name | Each 4 MiB is compared before it is written | `CheckedFileTest` |
| A backup's file that changed after the check was restored as it was then | The read-back compares with what was read | The checksums are checked again before the seal | None |

The first five fixes were later taken out together in a scratch copy, and each of the five tests failed. The four commands succeeded where they must refuse, and the changed file gave its new key.

`model/shares.pml` now has two sources, and fails if they are known by name. The simulation already caught a loader that lets any source in. It missed these bugs because the command, which it does not run, names the sources.

## Options

| Option | Verdict |
|---|---|
| A refused piece voids the load | It works only if the operator runs the finished share again |
| Each share is given an id, or a list of hashes | A stale list is the same slip, unless a share's own file has changed too |
| Hash whichever files are there | It is blind just where each machine has only its own |
| Each share hashes all files (chosen) | It needs nothing of the operator |

**Cost.** Every share of an import must be able to read all files, and reads their bytes once, so that step does not get shorter with more machines. A restore reads its files once more.

## Loads of earlier releases

A run takes over a load under the name that 0.4.0 gave it only if every receipt fits its own pieces. Otherwise a wrong source would take the marks and lock the right one out. New marks begin an epoch, so every piece is checked again.

## A key that none of the files has

Several files are read back by name, so they did not notice such a key. It can come from a file that changed under 0.4.0, or from a paused run of another source whose marks were all given up with `accept-loss`.

**Fix.** Whichever share finds every piece sealed parses all files and scans the whole cluster before it opens it (`KeyCensus`). Both sides go into temporary files as hashes of 63 bits.

| Option | Verdict |
|---|---|
| Compare the number of keys with the sum over the receipts | A key that two files give alike would hide a stranger |
| Compare sums of hashes | It needs no second parse, but would refuse files that give a key alike, after the whole load |
| Keep the hashes in memory | 6 TB of 28 KB values would need 1.7 GB |
| Sort them in 64 temporary files (chosen) | It is exact for any overlap |

**Cost.** One more parse of every file, and one scan with values, on one machine. It was not timed at size.

**Tests.** `ClosedClusterIT.severalFilesDoNotOpenItBesideAKeyThatNoneOfThemHas` and `severalFilesOpenItIfTwoOfThemGiveAKeyAlike`.

**Left.** That paused run can still add a key between the last scan and the opening, in every kind of load. Only servers could close that gap, by comparing a source that each write names with the marks.
That changes the wire format, and was not tried. `ClosedClusterIT.aRunThatWakesLateAddsNoKeyAfterTheLastCheck` is expected to fail.

## A closed cluster gives up nothing

`accept-loss` is now refused while a cluster is closed. Nobody has used such a cluster and its source still exists, so the way on is to load it again, into an empty database. That is a new cluster, which refuses the paused run by its id.
`HalfRestoredIT.noLossIsAcceptedWhileTheClusterIsClosed` shows it. The marks can still be lost together with the controllers, and `recover` cannot refuse that, since it does not know that they were there. So the test above stays.

`TwoLossesTest` accepted two losses during a load, and so failed in CI. Its stories are unchanged, and now run with the refusal taken out, as on a controller of 0.4.1.
Once no such controller can lead, the seal's comparison of versions may guard nothing that a recovery's new banners do not. That was not examined.

The code that took over a load of 0.4.0 or 0.3.2 went, with its tests. Such a load now counts as another source's.
