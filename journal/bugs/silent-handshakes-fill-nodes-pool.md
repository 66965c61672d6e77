# Silent handshakes filled Node's pool

An independent test found it. A gateway froze behind a balancer, which later sent new connections to a sound one. After one burst of calls, every call failed with "Timeout waiting for a client", for as long as that gateway stayed frozen.

## Cause

Each waiting call makes the pool dial. The frozen gateway's kernel accepts, and node-redis has no limit on the handshake. The pool lends a connection only after that, so [our watchdog](connectors-outlasted-their-faults.md) never saw these, and they kept all 100 places.

## Fix

The client notices the connections that a pool dials for its calls, and has one dial again if its first handshake takes 5 s. It stops once the pool is closing.
A pool has no event for its dials, so the client wraps the `connect` of node-redis, and looks only while it is asking a pool for a connection.

| Option | Verdict |
|---|---|
| Only close the connection | We did that first. An independent test paused a gateway for 7 s: patient calls failed at 5 s, and the pool dialled for none of those that waited for a place |
| Destroy the pool, and connect it again | It ends the application's own commands, and a pool whose `connect` fails stays closed |
| The pool's `_rejectQueued` | It is internal, and also fails the calls that wait for a sound reconnect, with an unknown outcome |
| `socketTimeout` | Users would have to set it, and it closes idle connections too |
| Node's channel `net.client.socket` | As far as we know, Node 20 does not report TLS sockets there |

The watchdog also missed a handshake that had begun before a connection's first call, and then never ended it. It now watches a single connection from `new Client` on, and a pool's from its dial.

Python has no such gap, by reading: it dials inside the call, under `socket_timeout`, and gives the place back when that fails.

## Cost

A pool cannot grow over a link whose handshake takes more than 5 s. While a gateway is frozen, each such connection dials it every 5 s. Connections that the pool dials for your own commands, or in `connect()`, keep node-redis's behaviour until they are first lent to the client.

## Tests

Four in `links.test.ts`, of which three failed first. Both independent tests' scripts pass on real processes.
