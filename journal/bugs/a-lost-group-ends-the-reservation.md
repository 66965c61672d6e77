# A lost storage group ended the reservation of `sql/`

An independent test found it on real processes. After `recover --without-missing`, a cache server without `front` called 11 of 20 bans absent, which PostgreSQL still had.

**Cause.** A recovery knew of the reservation by one key, which was in the group that was given up. The same tests saw that it forgot `sharder off`.

**Fix.** Both are in the [charter](../the-controllers-charter.md), of which any one of 64 copies is enough. The recovery also writes the key again, since a backup carries only that.

**Test.** `CharterTest.oneTabletIsEnoughToRestoreItAll`.

**Left.** If an accepted loss on PostgreSQL takes the key, the cluster keeps its reservation, but backups lack the key until `front resume` or a recovery. The manual has `front resume` follow every restore.
