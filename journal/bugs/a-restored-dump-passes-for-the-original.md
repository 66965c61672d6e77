# A restored dump passed for the original

Found by an independent test of 0.5.0.

**How it showed.** A dump of the PostgreSQL store was recovered elsewhere for a drill. One of its cache servers later got an address that the real cluster had had. The real gateway read a revoked grant from it, and `delete --cluster ID` succeeded there.

**Cause.** The id is a column of the dump, and `recover` took it over.

**Fix.** Rule H12: `recover` gives a copy a new id. With `--cluster ID` it refuses a copy, since the caller meant the original.

| How to know a copy | Verdict |
|---|---|
| Every recovery draws a new id | Exact. But the running cache servers could no longer say what they had acknowledged, so a fail-over that lost commits along with the controllers would go unnoticed |
| The tables are not those that were last admitted | Catches every dump, and needs nothing new. Used for tables that 0.6.0 has not yet marked |
| That, or none of the address's hosts is one under which they were last used | Chosen. It also catches a base backup that runs elsewhere, and a standby of the address still keeps the id |

Among several hosts a dump may be a drill's, beside the primary. So it is relabelled only once it is adopted.

**Tests.** `OwnClusterIT.aRecoveredDumpIsANewClusterWhichRunningClientsRefuse`, and the last five of `PretendersTest`.

**Cost.** After such a recovery every process must be restarted. Cache servers that ran on no longer stop it over the writes that the dump lacks: they and their clients fail instead.

**Left.** A copy of the files under one of the original's host names keeps the id. To the new controllers it is a fail-over at which the old ones were lost. Only the first option would cure that, at the price above.
