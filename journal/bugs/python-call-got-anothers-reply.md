# A Python call got the reply of another call

An independent test found it. After a signal's exception ended a read, about 1 in 200 next reads returned the reply before it, so a deleted key read as "allow".
With RESP3 the shift lasted, and writes were told each other's outcomes. After a fork, a `single_connection_client` gave half of its answers to the other process.

## Cause

Reads went through redis-py's `execute_command`. That returns a connection to the pool on any exception, and closes it only if the exception fell inside the send or the read.
A single connection has no check of the process id.

## Fix

One function, `exchange`, serves reads and writes. It takes a connection off a list, and puts it back only after a whole reply. The list belongs to one process and one pool.
At first it belonged to the `Redis` object, and an independent test found that a program which makes one for each request dialled each time.

| Option | Verdict |
|---|---|
| Borrow from redis-py's pool, and disconnect in `except BaseException`, as writes did | Not enough, by reading. `get_connection` itself takes back a connection whose handshake was interrupted. Other code's interrupted calls spoil the same pool. An exception can also fall inside the handler |
| Send `ECHO` with a random word before each command | Exact, but it doubles the commands, and does not mend a connection that never logged in. Not built |
| Connections of our own, made with the pool's settings | Chosen. No answer depends on a handler having run |

A snapshot had the same mistake. It stored a step's token before its answers, so a function that caught the exception and went on could mix two instants. They are now one value.

## Cost

`max_connections` counts the client's connections apart from those of other code, and threads that start together may pass it by a few. `Redis.close()` no longer closes them: `Client.close()` does.
After a broken connection the idle ones are closed too, since each could cost a timeout. With `from_url`, redis-py 7.4 spends about 4 ms on each new connection, to look up its own version.

## Tests

`test_interruptions.py` raises at each line of a call, redis-py's lines included, and forks. `test_broken_links.py` fails the socket at each byte.
They ran on redis-py 7.4.0, the oldest that we allow and the newest that conda-forge has, in RESP2 and RESP3.

Raising from a tracer reaches two places that a signal does not: the exit of a `with`, which left the snapshot's lock held and hung the first run, and the end of an `except` block.
