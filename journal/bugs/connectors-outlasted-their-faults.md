# The Python and Node clients failed for longer than their faults

Independent tests found all of these.

## Node kept a silent connection

After a gateway froze, every call timed out on the same connection, though new connections reached another gateway. node-redis only rejects the call, and its pool takes the connection back.

After a timeout the client now keeps the connection out of the pool, and sends a `PING`. If neither that nor any call gets a reply within 2 s, it closes the socket and dials again.
At first only the `PING` counted. An independent test queued 6,000 writes ahead of it on a single connection, and 5,714 ended unknown. Replies to other code's commands still go unseen.
Closing at the first timeout would cut a shared connection whenever a snapshot's last step had a millisecond left.
A silent handshake is ended too, since `connectTimeout` covers only the dial. A connection that is dialling is left alone: by reading, `destroy` and `connect` would start a second loop on one queue of replies.
A pool's new connection that is silent in its first handshake [needed another fix](silent-handshakes-fill-nodes-pool.md).

Test: `links.test.ts`, which stalls a link at each byte.

## Node never logged in again

After `user rotate --finish` the gateway logs out the connections of the old secret, and leaves them open. node-redis logs in only when it dials, so every call got `NOAUTH` for good.
The client now treats `NOAUTH` as it does silence. Python already dropped such a connection. Test: `links.test.ts`.
For stock clients, the gateway now closes a connection 10 s after such an error, unless it has logged in again or has a transaction under way. Test: `RevocationTest`.

## Node exited at a snapshot's rerun

A rerun rejects all calls of the step, and Node exits on a rejection that nobody awaits yet. The view now marks its calls as handled. Test: `client.test.ts`.

That did not cover [promises that the function derives](node-exits-over-a-derived-promise.md).

## One refused `WATCH` stopped Python's reads

redis-py sends no `UNWATCH` after an error, and the gateway refused `RF.READ` on a connection with a failed `WATCH`. It now refuses only while something is watched or queued.
Test: `test_a_refused_watch_stops_no_read`.

## A failed `WATCH` fails the pool's next transaction

**Still open, since no exact rule exists.** One program sends `WATCH`, gets an error, and later sends an unrelated `MULTI` to `EXEC`. Another sends `WATCH`, never looks at the reply, and relies on it in its `MULTI` to `EXEC`.
The gateway gets the same bytes at the same times from both. To commit for the first is to commit unguarded for the second. So the first gets one `EXECABORT`, which changes nothing.
