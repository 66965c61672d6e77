# A restart of the gateway let a transaction commit without its `WATCH`

Found by a user's report. It is fixed for a restart or a crash at the same address, and open otherwise.

SIGTERM closed each connection after its last reply. ioredis and Lettuce reconnected by themselves. A watched grant then undid a revocation, and half of a `MULTI` was applied as plain writes.

[restarting-a-gateway.md](restarting-a-gateway.md) has the first part of the fix: a drain waits up to 20 s for transactions, and an `EXEC` with no `MULTI` gives away the rest of a cut one.
We expected that to be enough. It is not, for the very case that was reported: the client holds its `WATCH` for longer than the drain, and then sends the bytes of a transaction that never had one.
The new gateway has to be told.

| Option | Verdict |
|---|---|
| Refuse every connection's first transaction after a start | redis-py's `pipeline()` would fail on every new cluster |
| Tell by the client's handshake | A reconnect sends what a first connection does |
| A note under a reserved key in the cluster | Reaches every gateway, but shows in exports and backups, and takes a key from the users |
| **A note in a file** | Chosen. It is written before the first `WATCH` is answered, so it covers a crash too. Only a drain that cut nothing removes it |

The note names the cluster, so another cluster on the same port ignores it. A gateway that finds one turns down the first `EXEC` of each connection that opens in its first minute.
Our first version answered null if that connection had a watch. The audit found that this claims a change that never was.

A model that tested this found two faults. A draining gateway deleted the note that its successor had written meanwhile, so each note now has its writer's mark. And a read-only folder failed every `WATCH` with the health at 200, so the gateway now tries it at its start.

## The price

- A forgotten `WATCH` holds up a restart for 20 s, in which the gateway takes no new connection.
- After a crash of a gateway that has served a `WATCH`, each connection of the next minute loses one transaction. A program that connects anew for each one, and does not retry on the same connection, loses all of them for that minute.
- In a gateway's first minute, each connection's first write waits 50 ms. The first `WATCH` writes a file.

## What is left

A client that reconnects to another gateway, or to the same one after a fault of the network, finds no note. The rest of a `MULTI` is applied if its `EXEC` comes more than 50 ms later.
Both send exactly what an innocent client would. So does Spring's transaction over two tags: it reads no reply after that to `MULTI`, so it could only be made true by a commit across tags.

Tests: `RestartTest` and `TransactionsTest`, in which these three cases are expected to fail.
