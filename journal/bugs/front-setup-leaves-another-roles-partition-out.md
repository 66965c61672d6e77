# `front setup` left a table out of memory if another role owned a partition

Status: fixed. Tests: `setupKeepsATableWhosePartitionAnotherRoleOwns` and `setupPutsNoFirstTriggerOnAnotherRolesTable` in `AdministrationTest`.

An independent test had a superuser add a partition, and then ran setup again. Setup drops all triggers, and made them anew as the fronting role, which may not alter that partition.

The superuser now makes those. The fronting role writes the definitions, and could name anybody's table there. So a table gets triggers in this way only if each of its parts had our row trigger, enabled, when setup locked it.

A paused name has that trigger disabled, so it still gets the warning. `front pause` and `front resume` need the owner of every partition, as before.
