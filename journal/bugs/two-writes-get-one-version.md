# Two writes got the same version

## How it showed

A model that checked recorded histories found 27 repeated versions in three random runs. The keys were always at different positions, so no read or condition went wrong.

## Cause

There were two.

- The halves of a split share a token. They shared its counter only if the server had held the whole range. One that first heard of both halves in a welcome gave each a counter of its own.
- The reserved token could be lent to a move, issued to a merge of other ranges, and then used by that move's fallback.

## Fix

All grants of one change or welcome share a counter for each token. The reserved token is gone ([no-reserved-token.md](../no-reserved-token.md)).
Making merges pass over it would have been smaller, but it also left orphaned guards.

## Tests

`OperatorOrdersTest.halvesThatAServerFirstHearsOfTogetherShareNoVersion`, and the real case. The second way has no test, since no token is used before it is issued any more.

## Cost

A move takes two commits of the controllers again. An earlier measurement put its p99 at about 22 ms, where it was 13.
Storage that the last release left with a lent token makes cold controllers rebuild themselves, which takes about 15 s.
