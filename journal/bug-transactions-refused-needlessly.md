# Transactions were refused on a healthy cluster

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
