# A cache server that was cut off with the former primary served it without end

Found by a model that tested PostgreSQL as the store. The manual had excused it.

**How it showed.** A partition left a cache server, a gateway and the primary on one side. On the other, the synchronous standby was promoted and a grant revoked. The cut-off gateway gave the grant for all 35 s watched.
With an asynchronous standby it also acknowledged writes.

**Cause.** A server that hears no controller renews its lease by asking storage whether its guards stand. On a former primary they stand for ever. The question was a plain read, so not even a synchronous standby bounded it.

**Wrong guess.** That the renewal was all. A server whose lease has lapsed still answers reads from storage, and those were as stale. So the fix is in the gate, through which both pass.

**Fix (H7).** Within the controllers' term, they admit no successor without closing this server's gate. Outside it, each answer waits for proof that no standby had been promoted.
If every standby is synchronous, the proof is a commit. Otherwise the server also asks each host of the address whether it is still a standby. Answers share proofs, as they share the confirmations of H5.

An address with one name that is moved to an asynchronous standby leaves nobody to ask, and the server cannot tell this from an outage of the controllers.
There the other side stops instead ([H6](write-lost-with-its-cache-server.md)), and `accept-loss` tells the operator to stop the former primary first.

A model that tested this fix cut the server off first, let its ranges be taken over, and only then cut off the primary. The controllers had forgotten the server, whose writes were settled, but it went on reading.
So behind one name a server reads only while a guard still names it, which is just as long as the controllers remember it. Databases that never had a standby are exempt, so that a cut-off server can still answer from them.

**What failed.** The first version passed its tests, and changed nothing on real processes. A server that starts before the schema exists gets a new gate once it learns the cluster's id,
and only the first gate had been told of the term. Now each gate is told as it opens.
It also made a second round trip where there was no standby to ask. On a machine at a load of 130, leases then lapsed and `controller-outage` failed 6 of 168,693 operations. A renewal now leaves that trip out.

**Options.** Never renewing from a database with asynchronous standbys is simpler, but an outage of the controllers would then stop every cluster that has a read replica.
`pg_stat_replication` keeps a cut-off standby's row for 60 s, and hides its position from ordinary users.

**Tests.** `PromotionsTest.aFormerPrimaryAnswersNoServerThatNoControllerWaitsFor`, `withNobodyToAskAServerReadsOnlyWhileAGuardNamesIt`, `HistoryTest.aServerThatTheControllersNoLongerWaitForShowsNothingWithoutProof`, and `model/promotion.pml` with four planted bugs.

**Cost.** While no controller answers, each read from the database takes one more round trip, and waits for a commit or for the other hosts if there are any. If a standby or a named host is away as well, the server stops.

## Behind one name

Two cases were left, both with one host in the address.

**After `accept-loss`.** The manual told the operator to stop the former primary first. Now a server that hears no controller stops if the database has had a standby that its commits do not wait for, since it can prove nothing.
The remedy is to name the standbys. Watching them through the primary was the other option. But a promoted standby's row stays in `pg_stat_replication` for `wal_sender_timeout`, which each standby may set to never.

**A standby that is fed from the archive.** A model that tested the operator's tools showed that such a standby never appears to the primary, so the exemption for databases without one let a forgotten server read on. The exemption is gone.

**What no fix can close.** A backup is started on another machine, and the operator accepts the doubt while the former primary runs on with a cut-off server.
That server sees a database that nobody follows, and no controller: just what it sees in an outage of the controllers, when it must go on. The same holds for a standby's own standby.

**Why servers stop if the controllers and a standby are both away.** That is just what a server sees when both are on the other side of a partition, where the standby has been promoted.

**Tests.** `PromotionsTest.aStandbyThatIsNeitherAwaitedNorNamedStopsSuchAServer` and `withNobodyToAskAServerReadsOnlyWhileAGuardNamesIt`, and `BUG_UNNAMED_STANDBY_IGNORED` in the model.

**Cost.** With one host in the address and an asynchronous standby, an outage of all controllers stops the cluster. With one host, a cut-off server that has lost its ranges answers no reads from the database.

## A second look at `accept-loss`

A server must stop, or be stopped. We went through who could make it.

| Who | Why not |
|---|---|
| The controllers, by a message | The server is cut off from them |
| The controllers, by a fence in the former database | If they reach it by a named host, it has the commits, so they use it and nothing is given up. The case arises only when they cannot |
| The server, by asking the successor | It does, if the address names that host. A name that was moved may still lead to the former host on its side of the cut |
| The server, by a timer | It sees what it sees in an outage of all controllers. So every such outage would stop all reads on PostgreSQL, which are promised to go on |
| `accept-loss`, by waiting for the server | A dead server never reports, and looks like a cut-off one. The cluster would stay out for good |

The cluster already takes the last way by default, and `accept-loss` is the operator's word that the former database is stopped.
`PromotionsTest.aServerThatIsCutOffStopsOnceTheClusterGoesOnFromABackup` stays marked.

**Later.** The proofs and the wait are gone. A server now [takes no answer outside the controllers' term](../never-choose-a-primary.md), which also ends the case of a restore elsewhere.
