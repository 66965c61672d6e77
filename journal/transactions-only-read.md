# The gateway's transactions only read

With plain writes on, a watched transaction could undo a revocation. A stock client that reconnects sends `MULTI` and `EXEC` without its `WATCH`, and those are the bytes of a transaction that never watched.
[Two mechanisms](bugs/restart-loses-a-watch.md) had tried to recognise it, and [both were taken out](writes-carry-their-conditions.md). What was left was a warning.

| Option | Verdict |
|---|---|
| Keep the warning | A wrong answer stays for whoever turns plain writes on |
| Refuse `WATCH`, and keep writes in `MULTI` | A `MULTI` that is cut still applies half. And a client that does not wait for `WATCH`'s error would commit unguarded |
| **Refuse both** | Chosen. `RF.BATCH` carries its checks and its writes in one command, so no connection has state to lose |

With them went the play of a transaction's commands over its reads, its retries, the line in which rivals waited, and the probes for the stamps of watched absences. Every other write had to give way to that line, and no longer does.
Five expected failures ended: three lost watches, a resent transaction, and the pool's next user after a failed `WATCH`. A sixth, a transaction that others starve, has no subject any more.
`Batch.checkStamp` and its condition on the wire stay, since gateways of 0.4.1 send it during an upgrade.

A refused `WATCH` leaves no trace on its connection. It used to fail the next `EXEC`, which was only needed while that could write. `UNWATCH` still answers `OK`, because pools send it.

## What stays open

Spring's managed transactions [hear no reply after that to `MULTI`](bugs/restart-loses-a-watch.md#why-no-server-can-help-spring), and at that point a transaction that will write looks like one that will read.
We wanted to open `MULTI` to everybody, now that it only reads. Spring on Lettuce would then have lost its writes in silence on a default gateway, where it gets an exception today. So a user who may write still needs `plain-writes` for `MULTI`.
With that setting, such a transaction now always fails in silence, where before it did so only across tags. The changelog has the step.

A program that writes inside `MULTI` despite the errors, and is cut off there, sends the rest as plain writes. Both cases are expected failures in `PlainWriteHazardsTest`.

## A resent `RF.CAS`

A library that resends an applied `RF.CAS` gets `CONFLICT`, which the promises called "not applied".

| Option | Verdict |
|---|---|
| Answer `UNKNOWN` or success if the key has the very value | Two clients that both raise a counter from 5 to 6 send the same bytes. The loser would be told that it may have won. And it misses a write that was applied and then overwritten |
| Trust a conflict only on the connection that read the version | Pools read on one connection and write on another, so every ordinary conflict would be unknown |
| An id in each write, which storage remembers | Stock libraries cannot add one by themselves. A program that can may put it into the value today |
| **Say what an outcome is of** | Chosen |

No server can tell the two apart. The reply has always said that an earlier copy may have been applied, and was true; the promise was not.
It is now an assumption that a write is sent once. The Java, Python and Node clients do that, and their tests lose a reply to show it. The gateway's page says how to turn resending off in other libraries.

## The scripts that showed it

Three scripts drove ioredis, node-redis, redis-py and Spring. Each stopped at the refused `WATCH` or write, or counted it as a fault, so we adapted copies that carry on after the error and check the same keys.
