# The Node client called a committed write refused

An independent test found it, with `reconnectStrategy: false` and a gateway that turned new connections away.

## Cause

The client took every `ErrorReply` for the reply to its write. But a pool of node-redis dials for a waiting task, may run the task on another connection meanwhile, and rejects it with the dial's error all the same.
node-redis also sends queued commands right behind a handshake, and rejects them with that handshake's error.

## Fix

One function, `exchange`, gives the pool a task, and lets whichever comes first decide. If the pool rejects first, the write is refused, and the task sends nothing. If the task runs first, only its own command counts.
An error reply means a refusal only on a connection whose handshake has ended. Otherwise the outcome is unknown.

Two error classes still mean "not sent": `TimeoutError` and `ClientOfflineError`, which node-redis makes for one command that it has not written.

## Cost

The client needs a real client or pool of node-redis. An object with only `sendCommand` no longer serves.

## Tests

`links.test.ts` holds a write until a dial has failed, fails a handshake ahead of a write, and cuts or stalls a link at each byte. It ran on node-redis 6.4.0, both the oldest that we allow and the newest.
With a new client for each byte it took 180 s, so 48 clients now share the bytes.
