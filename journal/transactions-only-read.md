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

## Spring

Spring's managed transactions [hear no reply after that to `MULTI`](bugs/restart-loses-a-watch.md#why-no-server-can-help-spring), and at that point a transaction that will write looks like one that will read.
So deleting writes made Spring worse. Our first version left its script failing in both halves: a managed revocation returned normally and changed nothing, which before happened only across tags. And after a restart, Lettuce sent a transaction's second `SET` alone, having seen no error for the first.

| Option | Verdict |
|---|---|
| Refuse `MULTI` to everybody who may write | Exact, but without TLS that is everybody, so no `MULTI` would be left |
| Refuse it unless `plain-writes` names the user, as 0.4.1 did | It spares only those whose `SET` never works anyway, and fails redis-py's `pipeline()` of reads on a default gateway |
| Take a `MULTI` only if its `EXEC` has already arrived | The network would decide, and `redis-cli` would always fail |
| **Refuse it to a writer whose library says that it is Lettuce** | Chosen. It is Spring's default, and the one library that we know to wait for that reply and for no other. A wrong guess costs an error, and never a wrong answer |

Spring on Jedis reads no reply at all, and Lettuce before 6.3 does not give its name. And any program that writes inside `MULTI` despite the errors, and is cut off there, sends the rest as plain writes. These are expected failures in `PlainWriteHazardsTest`.

An independent review would have kept the refusal of 0.4.1 as well, since Spring on a Lettuce before 6.3 used to get an exception on a default gateway, and now gets a line in its log.
That is a real loss. We took it because none of such a program's writes has ever worked there, while the refusal fails every library's transactions that read.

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

Three scripts drove ioredis, node-redis, redis-py and Spring. That of Spring runs unchanged. We adapted copies of the others: one carries on after the refused `WATCH` and checks the same keys, and the pool's next transaction in the other reads where it wrote.
