# After `recover`, a paused load wrote into an open cluster

Independent tests on real processes found the first three. We found the fourth by reading, and knew of the fifth.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `recover` and `restore --abandon`, a paused import wrote 584,342 keys behind the cache servers. Deleted grants came back | The recovery set the version back to 0.3, at which `--abandon` did not end a direct load | The [charter](../the-controllers-charter.md) keeps the version. Ending a load no longer depends on it | `ClusterVersionTest.aRecoveryKeepsThatOfTheFounding` |
| After `recover`, an unfinished restore was refused as another source | The same version chose the source's name | The same | The same |
| After `recover --without-missing` with no `relabel`, a paused import filled the tablets that had been given up | They start anew, without the floor that ends a load | A tablet that a recovery started takes no loader's keys | `LostDisksStoriesTest.aTabletThatWasGivenUpTakesNoLoadersKeys` |
| A group that goes back to before the load's end has no floor either | Only the loader set it | The recovery of an open cluster ends the load again | `LoadStoriesTest.aControllerCanEndIt`, and `model/direct-loads.pml` |
| A recovery lost all of a load's writes, a second source was loaded, and the first run woke and added a key | Cache servers took any loader's writes until the opening | A loader's name has the token at which the controllers were founded or recovered. Servers refuse any other | `ClosedClusterIT.aRunThatWakesLateAddsNoKeyAfterTheLastCheck` |

## Options for a tablet that starts anew

| Option | Verdict |
|---|---|
| Start it with a floor | The same entry would then apply differently on a replica of 0.5.0. And in a cluster that was founded open, that floor is above every owner's token |
| Let the recovery end the load after its fence | The fence is what makes the tablet take keys, so a gap is left |
| **Its leader goes by the generation** | Chosen. A recovery leaps that by 2^32, and splits and moves only raise it. No format changes, and tablets that earlier releases started are covered |

**Cost.** A closed cluster that has given up keys is loaded to its end through the cache servers, which is slower.

## Options for a run that wakes late

| Option | Verdict |
|---|---|
| Each write names its source, and servers compare it with the banners | A storage read on the write path, and a change of every write's format |
| Refuse any load in a cluster that was recovered with no banners | It misses a database that went back to before its first token, which is founded again under the same id |
| **The name has the controllers' birth** | Chosen. Every share had to run again after `recover` anyway |

The marked test had no recovery in it: it let in a loader with no source at all. It now plays the real story.
A loader of 0.5.0, or one that began before `finish-upgrade`, has the plain name, and is not fenced in this way.
