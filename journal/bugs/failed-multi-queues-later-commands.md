# After a `MULTI` that got `NOAUTH`, a `SET` answered `QUEUED`

Suspected by a model that read the gateway, and shown on real processes by one that tested the clients.

A `MULTI` that is turned down still opens a broken transaction, or the writes that follow it in a pipeline would be applied one by one. A client that logged in and went on got `QUEUED` for a revoking `SET`, which looks like success.

Commands after such a `MULTI` now get an error. A login ends that state, but only if `NOAUTH` had left before the login arrived. Our first idea, that any login ends it, would have applied the `SET` of a pipelined `MULTI`, `AUTH`, `SET`, `EXEC`.

Test: `RevocationTest.aMultiThatWasToldToLogInHasBegunNothing`.
