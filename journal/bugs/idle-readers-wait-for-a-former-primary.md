# Idle readers wait for a former primary

An independent test froze a fronted database's primary and promoted its standby. Long after the servers had their leases again, reads still failed, one for each reader's connection.
An idle reader learned that its connection was dead only from a read's timeout of 10 s.

Whenever the lease's session has to start afresh, the readers now connect again before their next reads. That costs four connections.

Test: `ReadsTest`.
