# A login that sets its role could not use a synchronous standby

An independent test of 0.4.0 found it on real processes.

## How it showed

The store's login had `alter role ... set role`, so that its group owns what it creates. Once `synchronous_standby_names` was set, writes and misses failed for good with "its commits do not wait for that yet", which was false.

## Cause

Before it admits a database, a controller commits in one session and watches from another until it sees the wait for the standby. PostgreSQL shows what a session waits for only if the *current role* has the rights of that session's *login*. A group has no rights of its members.

## Fix

The function that watches runs with no role set, and so as the login.

## Cost

None.

## Test

`RolesAndPoliciesTest.aLoginThatSetsItsRoleSeesItsOwnCommitWaitForTheStandby`.
