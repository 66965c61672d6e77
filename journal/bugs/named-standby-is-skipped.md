# Writes were acknowledged without the named synchronous standby

Found by a model that tested PostgreSQL as the store, and for `max_wal_senders` by one that reviewed it.

**How it showed.** A standby was named during a checkpoint, and 30 writes were acknowledged without it. So were all with `max_wal_senders = 0`, and some after a restart of 15.11, if the name was set after the nodes had started.

**Cause.** A commit without a warning was taken for one that had waited. But commits go by a flag in shared memory that only the checkpointer sets. The release was checked only at a node's start.

**Fix.** Whether a standby is named is part of the instance's id, so naming one stops every call until the controllers admit the new instance. They do that only after they have seen a session wait in `SyncRep`,
while a second connection commits. Each process checks the release and the settings at every new instance, and each commit checks `max_wal_senders`.

**What failed.** The controller first sampled the sessions once for each round trip. A model that tested the fix put 75 ms between it and the database, and it never saw a wait of under 1 ms: a plain restart stopped the cluster for over 45 s.
Both the sampling and the commits now loop in the server (`PromotionsTest.aLeaderThatIsFarOffSeesAWaitAtItsFirstTry`).

**Options.** `checkpoint` would force the flag, and `pg_stat_replication` would show the standby's position, but both need rights that the role does not have. A session's own wait is visible to its role.

**Tests.** `PromotionsTest.aStandbyThatIsNamedWhileTheCheckpointerIsBusyIsNotSkipped`, and in `PoolersAndSettingsTest`, `aStandbyThatCannotConnectForWantOfSendersIsNotSkipped` and `eachNewInstanceIsCheckedAsAtAStart`.

**Cost.** Setting or emptying the name pauses writes and misses as a restart does, and needs the controllers. A pooler must give the role at least two sessions.
