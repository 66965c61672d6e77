# All DDL failed once the superuser who ran `front setup` was demoted

Status: fixed. Test: `theSuperuserWhoRanSetupMayBeDemotedAndDropped` in `AdministrationTest`.

An independent test found it, and 0.4.0 did not have it. The event triggers ran as that role, which has no grant on the fronting role's schema.
Setup now hands the guard to the superuser that `initdb` made. It alters each object's owner, since `SET ROLE` would fail for a user who is a superuser only by `SET ROLE`.

After a restore with `--no-owner`, the guard belongs to whoever restored it until setup runs again. An administrator who is no real superuser keeps it too.
