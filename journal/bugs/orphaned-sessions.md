# The sessions of a dead machine could use up max_connections

A model that read the code suspected it. It was later shown on real processes, in a network namespace of their own: its loopback was taken down, and the nodes were killed.
With 0.3.0 all 7 sessions were still there after 75 s. With the fix they were gone after 31 s. One run each.

**Cause.** The driver's keepalives protect only the node. The server's default waits two hours before its first probe, and each cache server that loses power leaves up to 16 sessions.

**Fix.** A session that is ours alone sets the server's keepalives and `tcp_user_timeout`, which any user may, to 30 s in all.

**Test.** `PoolersAndSettingsTest.theServerEndsASessionWhoseMachineIsSilentForHalfAMinute` reads back what the server has set on its socket. It does not drop packets, which needs privileges that the tests do not assume.
