# `front setup` fails reads while it runs

Status: open. Test: `BystandersTest.setupDoesNotHoldTheTablesWhileItWaits`, marked as expected to fail.

An independent test of 0.5.0 ran the last step of a major upgrade beside readers, and a read timed out. The statement makes the schemas anew under the tables' locks, and the new state then starts a closing of 2.3 s. The gateway gives up after 2 s.

It could close the old generation before it takes the locks. But it runs as a superuser and must call no code of the fronting role, so it needs its own copy of the closing for each earlier format. We have not built that.
