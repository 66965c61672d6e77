# Row security on the store's table made keys read as absent

An independent test of 0.4.0 found it on real processes.

## How it showed

An administrator added a policy to `rangefence.objects`, to hide some keys from reports, and forced it. `get` said "not found", and `export` wrote half of the keys and called its file whole. Every node stayed healthy.
The absences outlasted the policy, since the cache had kept them.

## Cause

PostgreSQL applies a policy by leaving rows out, in silence. We had thought only of ways in which the table could lose rows.

## Fix

Every query and procedure now runs with `row_security` off. PostgreSQL then raises an error wherever a policy would apply.

Adding the policy to the defects that the controllers look for would leave a window until their next look.

## Cost

Misses and writes fail while such a policy applies to the store's role. The error names the policy's table.

## Test

`RolesAndPoliciesTest.aPolicyThatHidesKeysFailsTheirReads`. Its first draft connected as the superuser, to whom no policy applies, and so failed with the fix too.
