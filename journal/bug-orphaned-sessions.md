# The sessions of a dead machine could use up max_connections

A model that read the code suspected it. It was not shown on real processes, since loopback never loses a connection's end.

**Cause.** The driver's keepalives protect only the node. The server's default waits two hours before its first probe, and each cache server that loses power leaves up to 16 sessions.

**Fix.** A session that is ours alone sets the server's keepalives and `tcp_user_timeout`, which any user may, to 30 s in all.

**Test.** `PoolersAndSettingsTest.theServerEndsASessionWhoseMachineIsSilentForHalfAMinute` reads back what the server has set on its socket. It does not drop packets.
