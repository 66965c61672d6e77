# A fronted key always exists

**Fixed in 0.5.0:** such a key is [absent in every interface](../the-obvious-check.md). The rest describes 0.4.1.

An independent test noticed that a key with no rows has the value `[]`, and so is found. `EXISTS`, and the checks of the tutorial and of both clients' READMEs, would allow everybody once they were pointed at fronted keys.

The gateway now refuses `EXISTS` if any answer has a fronted version, also inside `MULTI`. It goes by the version, since `sql/` is an ordinary prefix in a cluster that fronts nothing.
The manual shows a check that looks at the rows, and each page with a check of stored keys says that it is not for fronted ones.

Making such a key absent was the other option. It would break every program that parses `[]`, as the manual has told it to.

`found()` in Java and an entry's truth in Python are now false for such a key, while its value stays `[]`. So the usual check is right, and a program that parses the value works as before. `hasValue()` is the former `found()`.
Node, Redis clients, decoders, `readInPlace` and the exit code of `get` have only the value to go by. `aKeyWithNoRowsHasNoValue` in `FrontedReadsTest` is expected to fail.

Tests: `FrontReadsIT`, which also runs the manual's check, `FrontedReadsTest` and `test_answers.py`.

A later independent test found that `Values.found` in linked mode had been overlooked, so the check in `LinkedCache`'s own Javadoc allowed everybody. It now asks `Versioned.found` (`LocalReadsTest`).

## Why the rest stays open

Two programs send the same `GET` of a key with no rows. One follows the manual of 0.4.0, which says that a fronted key is never absent, and parses the reply. The other asks only whether the reply is null.
The first needs `[]` and the second needs null, and the gateway cannot tell them apart. The same holds for Node's `value`, a decoder's `Optional`, the two calls of a `ValueReader`, and the exit code of `get`. So each fix breaks programs that follow the manual, for the sake of some that do not.

We designed that change once more: no value anywhere, but for `value()` in Java. We did not build it, for two further reasons.
During a rolling upgrade the answer would depend on the gateway. And a mistyped prefix, which is absent today, would look like "no rows" to a list of bans.

Node's entries now have `found`, which means what it does in Java, and the README's check uses it. An object is always true in JavaScript, so Python's way is closed there. It is not enumerable, so entries compare and print as before.
