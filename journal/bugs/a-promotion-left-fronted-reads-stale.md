# A promotion left fronted reads stale, in six ways

Status: fixed. Tests: `FormerPrimariesTest` and `model/front-primaries.pml`.

An independent test of 0.5.0 promoted standbys under real processes, revoked a grant on the new primary, and went on reading it.

| Trigger | Stale for | Why | Test |
|---|---|---|---|
| The successor is down, the former primary has rebooted, and a cache server restarts | No end | Only a process's memory knew of the promotion, and only if the timeline rose | `aRestartedServerDoesNotUseARestartedFormerPrimary` |
| The standby's certificate or password is wrong | No end | A login that failed in the driver passed for a host that is down | `aSuccessorThatIsOutOfReachTakesNoWrite`, `aStandbyWhoseLoginFailsInTheDriverIsReported` |
| A partition hides the successor | No end | It looked like a dead standby. The manual called that an assumption | `aSuccessorThatIsOutOfReachTakesNoWrite` |
| The table is paused, or the key is long | 0.26 s | Such commits did not wait for a closing | `aTableThatIsReadFromTheDatabaseIsFencedToo` |
| A distant standby restarts just before | 2 s | Its kept session had ended, and a login took too long | `theReleaseComesOnlyOnceNoServerCanAnswerFromThePredecessor` |
| A new server is nearer to the former primary | Until its first login at the other | It waited only 250 ms for further hosts | The same, and `aNewServerWaitsForTheHostOfThePredecessor` |

The cause is one: each server decided by its own timing and memory, and the successor waited for none of them. Now [the successor fences](../the-successor-fences.md).

The test's nine runs hold. In three of them the cluster cannot reach the successor, so the revocation is now refused, which their scripts took for a fault of their own.
[The patch](../scripts/fronted-primaries.patch) has them check that the refusal changed nothing, get the revocation through, and then judge the reads as before. On 0.5.0 the revocation succeeds, so the added branch is not taken. We did not run the patched scripts there.
