# Transactions were refused on a healthy cluster

**Ended in 0.5.0,** where [transactions only read](../transactions-only-read.md).

**Partly outdated in 0.4.0,** which has no guesses about resends and no marks: see [why](../writes-carry-their-conditions.md).

The first two were found by a model that tested the gateway, and the last by a user's report.

## They starved each other

48 connections repeated `MULTI`, `DEL k`, `SET k`, `EXEC`, and 269 of 377 were refused. Every key that was read became a check of its version, and all losers started again at once, so one won each round.

A `DEL`, `NX`, `XX` or `EXISTS` depends only on whether the key has a value, and now checks just that. Transactions that conflict all the same wait in line at that key, within one gateway.
A line for each tag would have put a busy tag's unrelated transactions behind each other. Those that show a value can still lose to a stream of plain writes, or to other gateways, until their time is up.

## They were refused for values that they only deleted

`DEL` of five 16 MiB values was refused every time, since the snapshot held every value. A key that is only deleted is now not read at all: the commit says whether it had a value.
Keys that are only counted or watched are read without keeping their values. A transaction that only reads, and counts keys beside showing others, still needs one snapshot for all of them.

## A failed `WATCH` failed the pool's next user

redis-py sends no `UNWATCH` after an error, and the next transaction on that connection was aborted. Forgetting the failure is not safe, since other clients do not wait for the reply.
A transaction now runs if it began after the error had left, and uses none of the watched tags. One that writes under other tags could never have had that watch. The next user of the same tag still fails once.

Test: `TransactionsTest`.

## What was left of them

A transaction that shows a value lost to every plain write that came between its read and its commit. The gateway's plain writes now wait for those in line at their key, without joining it, so that they still share commits.
Writers at other gateways or in Java can still starve it. Only the owner could stop that, by running the reads under its claim.

A failed `WATCH` is now forgotten once the client has had the error and either watches the same again, or is Jedis or redis-py, which throw at it. Other clients may not have waited for the reply, so their next user of that tag still fails once.

## A `DEL` of nothing broke a watch

Listed by a model's review. A batch's delete always leaves a tombstone, which raises the key's stamp, so the watcher of an absent key got null where Redis commits.
The owner cannot just drop such deletes, since in Java they fence a late first grant. Reading each key first would fetch values only to delete them.
So the gateway checks that each has a value. If one has none, it asks the owner about all of them by checks alone, and commits again with those only checked. Keys past a batch's 1,024 checks are still deleted blindly.

Tests: `TransactionsTest`.

## A failed `WATCH`, today

The guesses above are gone, so the next `EXEC` after a failed `WATCH` always fails. No rule can spare the pool's next user while `WATCH` answers with an error: a client that ignores the error sends the same bytes.
The exact way out is to answer `OK`, and to fail that transaction's `EXEC`. We did not take it. An error there is one that Spring hides, and a null would claim a change that nobody made, at which libraries try again without end. The present failure is loud, happens once, and applies nothing.
