# The gateway's `DEL` did not stop a first grant

Found by a model that read the gateway. A granter reads `RF.GET k EXACT`, a revoker's `DEL k` answers 0, and the granter's `RF.CAS` then succeeds: 6 of 6 times on real processes.
The gateway wrote nothing for a key with no value, so no tombstone rose above [the absence's bound](a-first-grant-undoes-a-delete.md). The Java client's delete leaves one.

Redis does not let such a `DEL` break a `WATCH`. But a watch of an absence and a first grant both rest on the key's stamp, which cannot tell a lone delete from a life that began and ended.

| Option | Verdict |
|---|---|
| Tell users to revoke by overwriting | No fix |
| Leave the tombstone on a shadow key, which `RF.CAS` checks too | Stops no grant of the Java client, and not every key has room for a shadow at its position |
| The owner remembers such deletes until its token changes | Would serve both, but is a new rule of the core whose failure loses a revocation. Not tried |
| **Always delete** | Chosen. An `EXEC` that is told to try again does less harm than a revocation that is undone |

That removes the probes with which a delete of several keys found the absent ones, and their retries. It also mends `RF.CAD` followed by `RF.CAS` of one absent key in a `MULTI`:
the delete was left out, so the second check of the absence replaced the first. It is now an error, like any version that is checked after its key is written.

**Costs.** A `DEL` of a key with no value is a commit and leaves a tombstone. It makes the `EXEC` of a client that watches that key answer null, as the Java client's delete does.

Tests: `TransactionsTest.aDeleteStopsAFirstGrantThatIsOnItsWay` and `aSecondCheckOfAnAbsenceDoesNotReplaceTheFirst`. `aDeleteOfAKeyWithNoValueBreaksNoWatch` was expected to fail. It [is gone](../the-56-tests-that-were-expected-to-fail.md), since passing would be unsafe.

## Why both cannot hold

A Redis program makes a first grant with `WATCH k`, `MULTI`, `SET k editor`, `EXEC`. Let a revoker's `DEL k` be answered between the `WATCH` and the `EXEC`.
If a `DEL` stops a first grant that is on its way, that `EXEC` must fail. If a `DEL` of a key with no value breaks no watch, it must commit. That is the very history of `aDeleteOfAKeyWithNoValueBreaksNoWatch`, so no implementation gives both.

The promise could be narrowed to grants by `RF.CAS`. That lets a watched grant undo a revocation again, and needs a second version in every tombstone of both stores, for the last delete that removed a value. We keep the null, after which a client reads again.
