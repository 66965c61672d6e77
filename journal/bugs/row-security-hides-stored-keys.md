# Row security on the store's table made keys read as absent

An independent test of 0.4.0 found it on real processes.

## How it showed

An administrator added a policy to `rangefence.objects`, to hide some keys from reports, and forced it. `get` said "not found", and `export` wrote half of the keys and called its file whole. Every node stayed healthy.
The absences outlasted the policy, since the cache had kept them.

## Cause

PostgreSQL applies a policy by leaving rows out, in silence. We had thought only of ways in which the table could lose rows.

## Fix

Every query now runs with `row_security` off. PostgreSQL then raises an error wherever a policy would apply.

At first the procedures did too. An independent test then found every write refused if another program's trigger used a table of its own with a policy.
So a procedure turns the setting on, and fails if row security applies to one of our tables, which it asks once it has locked them.

Adding the policy to the defects that the controllers look for would leave a window until their next look.

## Cost

Misses and writes fail while such a policy applies to the store's role. The error names the policy's table.

## Test

`RolesAndPoliciesTest.aPolicyThatHidesKeysFailsTheirReads`. Its first draft connected as the superuser, to whom no policy applies, and so failed with the fix too.
`anotherProgramsTriggerMayUseATableThatHasAPolicy` covers the trigger, and `RefusalsTest` a policy on the guards.
