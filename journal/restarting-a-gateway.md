# Transactions that lose their connection, and Spring's lost errors

**Partly outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](writes-carry-their-conditions.md).

This entry describes the tree of 03daedd8, which was never released. All of it ships but the early `CROSSSLOT`. [Marks in the cluster](bugs/restart-loses-a-watch.md#the-second-attempt-marks-in-the-cluster) have since covered the bold cells.

Evidence: `RestartTest`, `RevocationTest`, and runs with Lettuce 7.9, Jedis 8.0, ioredis 6.2, node-redis 6.4 and Spring Data Redis 4.2.

## A restart cut transactions

A drain closed each connection after its last reply, even between a `WATCH` and its `EXEC`. Three clients reconnect by themselves and carry on. A grant then
ran with no watch and undid a revocation, and the second half of a `MULTI` was applied as plain writes.

A drain now closes a connection at the first point at which no transaction is under way. That point is found as commands start, not as they arrive,
since a `MULTI` may still be in the queue. A failed `WATCH` counts as under way, because its `EXEC` must still fail.

A forgotten `WATCH` never ends, so the wait has a limit of 20 s, out of the process's 30. We considered serving all other connections meanwhile.
Then new transactions would keep beginning, a second wait would be needed for those, and the port would not show that the gateway is going. So a forgotten
`WATCH` costs the gateway's other clients up to 20 s at a restart. We prefer that to a lost revocation.

## What a crash leaves

Each client had a transaction open. Another process changed the watched key, and the gateway was stopped.

| Client | SIGTERM | SIGKILL and a new start |
|---|---|---|
| Lettuce and ioredis, inside `MULTI` | Applied whole | The rest is refused, and nothing is applied |
| Lettuce and ioredis, after `WATCH` | `EXEC` answers null | **Applied without the watch** |
| node-redis, `WATCH` through `sendCommand` | Fails | **Applied without the watch** |
| node-redis, `watch()` | Fails | The client refuses |
| All three, told not to reconnect | Fails, or null | The client refuses |

The rest of a `MULTI` is recognised by an `EXEC` that comes before any `MULTI`. A client that does not await queued commands sends that end at once, but in a packet of
its own, so the gateway could have started the write by then. Holding every connection's first write would tax programs that connect for each request.
So it is held, for 50 ms, only in the gateway's first minute, and not if a long pipeline follows it.

The bold cells send exactly the bytes of a transaction that never had a watch. Only the client can help, and the manual says how.

## Spring

With `setEnableTransactionSupport(true)`, a transaction over two tags returned normally and changed nothing. Spring sends `EXEC` in `afterCompletion`, where it logs and drops any exception.
Our guess was that an error to the queued command would reach the caller. It does not: Lettuce's future for it is not awaited, and Jedis has not even flushed it.
A stand-in server then tried every answer that a server has, with 200 ms between the commands:

| An error, garbage or a closed connection in answer to | Lettuce | Jedis |
|---|---|---|
| `MULTI` | Thrown | Returns normally |
| A queued command | Returns normally | Returns normally |
| `EXEC` | Returns normally | Returns normally |

At `MULTI` the gateway knows no key yet, and cannot tell this use from a `SessionCallback`, which works. So no server can help. Calling `exec()` from `beforeCommit` threw `CROSSSLOT` and rolled the
outer transaction back on both drivers, and the manual shows it. The gateway does now refuse the command that crosses tags, for clients that read each reply.

## Rights that end during a transaction

Rights were checked as commands were queued, so an `EXEC` ran with rights that had been withdrawn, and `AUTH` as anybody got it past the check for a login.
`EXEC` now checks all that is queued and watched against the rights of that moment. A watch counts, since its outcome tells whether the key has changed. A change of user fails the transaction.

A command that has started can still take 1.75 s. Nodes therefore look at the list of users every 200 ms, and no longer every second, which keeps the sum under 2 s.
