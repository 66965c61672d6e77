# `verify front` lost its PgBouncer

Found by a whole run of CI. After the promotion, all 1,471 runs of pgbench through PgBouncer had their connection refused, and `VerifyFrontIT` failed.

The rig restarts PgBouncer there, and waited for it by trying to bind its port. Such a look can hold the port just when PgBouncer wants it, and PgBouncer then exits. That is our reading of the code: PgBouncer ran with no log, and we did not repeat the failure.

The rig now waits by connecting, and stops with a clear error if nothing listens. No check changed. The race has no held test.
