# A restart of the gateway let a transaction commit without its `WATCH`

**Ended in 0.5.0,** where [transactions only read](../transactions-only-read.md).

**Outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md). The tests of those guesses [are gone too](../the-56-tests-that-were-expected-to-fail.md), and `PlainWriteHazardsTest` shows what is open.

Found by a model that tried the product as a user's report. Release 0.3.0 fixed it for a restart at the same address, and [a second attempt](#the-second-attempt-marks-in-the-cluster) for most other cases.

SIGTERM closed each connection after its last reply. ioredis and Lettuce reconnected by themselves. A watched grant then undid a revocation, and half of a `MULTI` was applied as plain writes.

[restarting-a-gateway.md](../restarting-a-gateway.md) has the first part of the fix: a drain waits up to 20 s for transactions, and an `EXEC` with no `MULTI` gives away the rest of a cut one.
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

## The second attempt: marks in the cluster

The note in a file is gone, and the three sections above describe 0.3.0. Their last claim was wrong in what it implied: the client's bytes are those of an innocent one, but the gateways know that a transaction was left open, if they tell each other.

We read Lettuce 6.6, ioredis and Spring Data Redis 3.5 for anything that a server could plant in a client and get back. A reconnect replays only what the application set: the login, the database, the name, and commands with no reply.
Withholding `MULTI`'s reply would make it be sent again, but blocking clients wait for it. So the state has to be on our side.

| Option | Verdict |
|---|---|
| Refuse a connection's first transaction unless it watches | Spring opens a connection for each one |
| Gateways ask each other | They listen on loopback, and a crashed one does not answer |
| Write a note when a break is seen | The client is back before that commits, and a crash writes none |
| **Commit a mark before answering `WATCH` or `MULTI`** | Chosen. One mechanism covers a break, a crash, a drain and another gateway |

A `WATCH` mark holds the watched versions. A new connection's first transaction takes them on as checks of its own batch, so it is right whoever made them, and needs no proof that the old connection is dead.
A `MULTI` mark cannot work so: a program may open a second connection and write while its first is inside `MULTI`. So it beats five times a second, and a new connection's plain write waits for two beats, since one may have been on its way.
Jedis and redis-py throw at a break, and get no marks. Clients with no handshake get none for `MULTI`, or a `redis-cli MULTI` would stop the machine's scripts for a minute.
A stray `EXEC` does not remove a mark, since it could be another's. It gets `UNKNOWN`: its first attempt may have committed, and `ERR` had said that nothing ran.

Stock Lettuce and ioredis ran behind a proxy, before three gateways, on real processes:

| | 0.3.0 | Now |
|---|---|---|
| `WATCH`, then a break and the same gateway, another, one unseen, or a crash | 7 of 8 undid a revocation | None |
| `MULTI`, a break, and its `EXEC` 2 s later | Half applied | Nothing applied |
| 16 threads, a connection for each transaction, all cut every 0.5 s: values of a counter that two increments won | 24 | 0 |
| The same with no fault, 12 s on a very busy machine: requests done, and failed | 1,555 and 0 | 1,068 and 0 |

Under those cuts, that host's plain writes on new connections and its unwatched transactions on the tag all failed, as they will for a minute after a break inside a transaction. That is the price, with two commits for each mark.

Still open: the rest of a `MULTI` while its old connection seems open, or from a client with no handshake; a client that comes back after its marks have gone, or from another address.
The first is the history of a program that writes on a second connection, byte for byte.

Tests: `ReconnectTest`, `model/marks.pml` with seven planted bugs, and `ReadsTest.aScanPassesOverTheKeysOfGateways`.

## Why no server can help Spring

In Spring's source, the calling thread waits for the server twice in a managed transaction. `LettuceConnection.multi()` waits for `MULTI`'s reply. Queued commands only add a future to a list.
The second wait is in `RedisTransactionSynchronizer.afterCompletion`, which `invokeAfterCompletion` calls inside `catch (Throwable)`. So once `MULTI` is answered, the method returns normally whatever the server sends, closes or withholds.
Before that answer, the server has seen a handshake and `MULTI`: the same as for one tag, and for a `SessionCallback`, both of which work. With Jedis even that reply is not read.
A server can thus only refuse all of Spring's transactions, or never fail one. The second would take commits across tags, and a cluster that is never down, since `REFUSED` is hidden just as `CROSSSLOT` is.
[restarting-a-gateway.md](../restarting-a-gateway.md#spring) has the trial of every kind of answer.
