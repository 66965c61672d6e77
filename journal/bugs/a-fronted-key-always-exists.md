# A fronted key always exists

An independent test noticed that a key with no rows has the value `[]`, and so is found. `EXISTS`, and the checks of the tutorial and of both clients' READMEs, would allow everybody once they were pointed at fronted keys.

The gateway now refuses `EXISTS` if any answer has a fronted version, also inside `MULTI`. It goes by the version, since `sql/` is an ordinary prefix in a cluster that fronts nothing.
The manual shows a check that looks at the rows, and each page with a check of stored keys says that it is not for fronted ones.

Making such a key absent was the other option. It would break every program that parses `[]`, as the manual has told it to.

`found()` in Java and an entry's truth in Python are now false for such a key, while its value stays `[]`. So the usual check is right, and a program that parses the value works as before. `hasValue()` is the former `found()`.
Node, Redis clients, decoders, `readInPlace` and the exit code of `get` have only the value to go by. `aKeyWithNoRowsHasNoValue` in `FrontedReadsTest` is expected to fail.

Tests: `FrontReadsIT`, which also runs the manual's check, `FrontedReadsTest` and `test_answers.py`.
