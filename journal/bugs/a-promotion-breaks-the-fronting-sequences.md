# A fail-over soon after `front add` failed every commit

Status: fixed. Test: `aStandbyMayBePromotedJustAfterSetup` in `CrashesTest`.

An independent test promoted a standby that had made no restartpoint since the table was fronted. Every commit to that table then failed.

The cause is in PostgreSQL, whose source has had a fix since June 2026 ("Fix unlogged sequence corruption after standby promotion"). Before that, such a standby is left with zeroes in a new unlogged sequence, and every use of it fails.

| Option | |
|---|---|
| Demand a fixed PostgreSQL | The failure is total, and comes in an emergency. |
| Log every sequence | The relay sets some in each round, so an idle database would write its log for ever. |
| **Log the state and the secret** | Chosen. A replayed secret is not sealed, so writers close the generation and touch no other sequence. The next relay, or `front resume`, makes the others anew. |

A crash no longer resets the state. So an open generation also needs its row in an unlogged table. The cost is 47 small records in the log for each closing.

## `pg_dump` fails until then

Status: open. Test: `aDumpNeedsNoClusterAfterAnEarlyPromotion` in `CrashesTest`, which is expected to fail.

A dump reads every sequence, and runs none of our code first. The primary cannot make a standby write the sequence's first page. So only logged sequences would help.
An idle relay would then write about 25 records and use about ten transaction ids a second, for ever and in every database. We estimated that from the code, and did not build it.
