# Transactions in the gateway

**Outdated in 0.5.0,** where [transactions only read](transactions-only-read.md).

## The problem

redis-py's `pipeline()` sends `MULTI` by default, so the most common Python code failed outright. And batches were of no use to anyone outside Java.

A Redis transaction is more than a batch. It reads, each command sees those before it, `SET NX` may fail while the rest goes on, and `DEL` counts.

## Options

- **Send the commands to the owner, and run them there.** One round trip, but the cache protocol would learn Redis's semantics.
- **Allow only blind writes in `MULTI`.** Simple, but `GET` beside `SET` is common.
- **Play the commands in the gateway over a snapshot, and commit one batch that checks all that was read.** Chosen. Blind writes read nothing, and so cost one round trip and never
  conflict. If something that was only read has changed, the gateway plays it again, since a Redis client expects a null only for what it watched.

Each command is parsed once into a `DataCommand`, which both the lone path and the transaction run. Lone commands do not go through the transaction's path, because
the owner decides `SET NX` in one round trip, and never loses a race.

## Refusals that change later commands

Three bugs had one cause. The gateway refused `SELECT 1` and then ran the client's commands on database 0. A quote in `POST /' HTTP/1.1` had the line refused
for its quote, before the guard against browsers saw it. And a refused `WATCH` would have let its transaction run unguarded. Clients send on without reading the
reply, or despite it. So what a command *meant* is now noted whatever becomes of it, and fails those after it.

## Where we depart from Redis

- A conflict of `RF.CAS` fails the whole transaction. Redis would apply the rest, which for a grant is the dangerous choice.
- Absence has one version, so a watched key that is created and deleted again looks unchanged. That is serializable unless the connection read it in between, which
  the gateway notes. For a prefix, `RF.WATCH` returns the very keys that it watches, so there is nothing in between.
- `DEL` across tags used to delete each key on its own, and could end half done. It is now refused, as in Redis Cluster.
