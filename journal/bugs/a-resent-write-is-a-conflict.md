# A library's resent write was reported as a conflict

Found by independent tests of 0.4.1. Release 0.5.0 [reworded the promise](../transactions-only-read.md#a-resent-rfcas), and an independent study counted it as open.

Lettuce, ioredis, redis-py and go-redis send a command again when its reply is lost. An `RF.CAS` that had been applied then got `CONFLICT`, and a retry loop applied it twice.

The copy's bytes are those of a rival's write, but its place is not: a library resends on a new connection, before anything else. So if one of these libraries has named itself, the gateway turns `CONFLICT` and `REFUSED` into `UNKNOWN` until that connection's first commands on keys have been answered.
A wrong guess gives an answer that is true but vague, and it needs no memory, so it holds at another gateway and after a restart.

The price is that a real conflict is `UNKNOWN` too if it is a connection's first command. The Python client never resends, so it now has a name of its own. That of 0.5.0 goes by redis-py's.

| Other fix | Why not |
|---|---|
| `UNKNOWN` if the key has the very value | It misses a write that was overwritten since, and a refusal. Both rivals of a counter send the same value, so ordinary conflicts would be unknown |
| Remember the writes that were applied | The commonest cause of a lost reply is a gateway that has died |
| `UNKNOWN` for every conflict of these libraries | Exact, but no retry loop could be written with them |
| Take writes only from a connection that declares that it sends once | Exact, but it refuses every program that uses a stock library today |

An independent test sent a `GET` and a write of 20 KB in one pipeline, and 9 of 10 copies still got `CONFLICT`: the `GET` had been answered while the write was arriving. A command that has begun to arrive now counts with the first ones.

Two cases stay open, and only the last two options would end them. One is a library that gives no name. The other is a copy that begins after another command's reply: on a pool's connection in use, as with go-redis, or in a pipeline that is delayed between two commands.

Tests: `ResentWritesTest`, which has those two as expected failures, and `test_client.py` with redis-py's own retries.
