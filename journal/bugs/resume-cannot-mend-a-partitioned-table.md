# `front resume` could not mend a table that had become a partition

Status: fixed. Test: `resumeMendsATableThatHasBecomeAPartition` in `DdlTest`.

An independent test renamed a fronted table, made a partitioned one under its name, and attached the old one to it. `front resume` failed, and the table stayed out of memory.

The old table still had its own row trigger, whose name the new parent's trigger needed. `front resume` now drops that trigger from the tables that no longer have the fronted name. It costs a brief exclusive lock on each.
