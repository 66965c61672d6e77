# Node's `get` was true for a missing key

Found by an independent test of 0.4.1, [left as it was](../the-obvious-check.md#what-we-looked-at-and-left) in 0.5.0, and listed again by an independent study.

`if (await client.get(grant))` allowed everybody, since `get` gave an object for a missing key too, to carry its version. JavaScript has no object that is false.

`get` and `getAll` now give `null` for a missing key, and the same object as before for any other. Writes take their versions from `entry` and `entries`, which are the old calls.
Our objection had been that `.found` of a `Buffer` is undefined, so that a list of bans would allow. Keeping the object answers that: an old program either works or throws a `TypeError`, and TypeScript finds each place.

It breaks every program that reads a missing key's `version` or `found` from `get`. Removing `get` altogether would have broken the others too.

Test: `client.test.ts`.
