# `pg_dump` fails after an early promotion, while the cluster is down

Status: open. Test: `aDumpNeedsNoClusterAfterAnEarlyPromotion` in `CrashesTest`, which is expected to fail.

An independent test found it on PostgreSQL 15. [Such a promotion](a-promotion-breaks-the-fronting-sequences.md) leaves zeroes in our unlogged sequences, and only the relay and `front resume` mend them. That entry shows why only logged sequences would help, and what they would cost.
