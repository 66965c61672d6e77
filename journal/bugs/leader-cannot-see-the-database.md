# A leading controller that could not reach PostgreSQL kept the lead

Found by a model that tested PostgreSQL as the store. After a restart of the database, writes were refused for all 75 s watched, and every `/health` was 200.

**Cause.** Only the leader admits an instance, and it ignored a database that it could not reach. No health check knew of failed looks either, so a dead database showed nowhere.

**Fix.** A cache server that has seen an instance go unadmitted for 3 s says so. A leader that has had no look for 3 s then gives way. Three failed looks in a row show in that node's health and in `status`.

**Options.** Giving way after any failed looks needs no message. But while the database is down for all, it would swap a leader that storage has vouched for with one that can admit no server.

**Tests.** `HistoryTest.aLeaderThatCannotSeeARestartGivesWay`, `PoolersAndSettingsTest.aDatabaseThatIsDownIsAProblem`, and `PostgresIT`.
