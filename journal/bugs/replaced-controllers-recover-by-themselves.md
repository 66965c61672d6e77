# Replaced controllers recovered by themselves, and stopped the live cluster

An independent test found it on real processes. All controllers lost power, and new ones were recovered at other addresses. Later the old machines booted, one a few seconds after the others.
They ran a recovery that nobody had asked for. Its fence halted the live controllers, and every write was refused until the test ended after 79 s. No answer was wrong.

**Cause.** Controllers that are older than storage, and were elected while a voter was away, take that voter's log for the newer one, and recover once it is back. We had argued that no controllers are then left whose work this could disturb. That counts only their own voters.

| Option | Verdict |
|---|---|
| Never recover unasked | One controller's old disk, beside a restart of all, would then need an operator |
| Only if storage's token is near their own | A recovery's leap is random, and a leader's is nearly as far as the least of them |
| Only if storage's token has stood still for a while | So it does in a quiet cluster |
| **Only if storage's [charter](../the-controllers-charter.md) names no other voters** | Chosen. It also covers voters that were replaced one by one |

**Test.** `WitnessTest.theyWaitForAnOperatorIfOtherControllersHaveUsedStorageSince`.

**Left.** The new controllers store their names only when their recovery has ended. Old ones that return within those seconds still begin one of their own. Controllers of 0.5.0 store none.
