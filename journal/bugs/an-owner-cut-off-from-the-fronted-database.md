# An owner that is cut off from the fronted database fails reads

An independent test cut one of three cache servers off from the fronted database. That server keeps its ranges, since its store is well, and clients are meant to turn to its backups. Reads went on failing, for two reasons.

- A backup's answer cannot be confirmed, so a read of several keys has one server read them all again. The client always chose the first key's owner. It now chooses the server that gave it the latest such answer, which has just reached the database.
- If packets were dropped, the owner refused nothing until a connection had timed out, after 10 s, and the read's own timeout came first. A server whose last request for a lease found no connection now refuses such reads at once.

So after an outage of the database, a server's reads return only with its next lease. The choice of server costs the client one comparison for each miss.

Tests: `FrontedReadsTest` in the simulation, and `ReadsTest`.
