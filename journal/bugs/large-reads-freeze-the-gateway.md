# Large reads froze a gateway's thread

Found by an independent test.

A user with `read` on one prefix queued 1,500 listings of 50,000 keys in a `MULTI`. Another user's `GET` waited for 28 to 31 s. Pipelined `RF.STEP` whose token named one 60 KB value 1,000 times held it up for up to 4 s.

A transaction counted no listed keys, and from the second listing on every page was in the snapshot, so nothing ever waited and no deadline was looked at. The steps were each within their limits, but copies answered a whole pipeline of them in one turn of the loop.

A transaction now counts every key that it names or lists. And all work that grows with a read's size first asks `Turns`, which lets 4 MiB of it run between two looks at the sockets. The `GET` then waited 0.1 s.

Beside one pipeline of 256 such steps, it waited 3.41 s on 0.5.0 and 0.06 s now, in one run each on three busy cores. The price: 0.5.0 answered all of those steps, in 10 s, and now 183 of them run out of their time.

An independent test found that all connections shared one queue, so another's read of 100 KB waited 2.3 to 3.7 s behind such a pipeline, and that `RF.PAGE` took no turn. Connections now rotate, and pages wait too. Pipelined listings of 240 keys stay below the threshold, and held up a `PING` for 0.9 s.

| Other fix | Why not |
|---|---|
| Hash a repeated value once | A thousand different values cost as much |
| Run a connection's snapshots one at a time | Node sends many small ones side by side on one connection, and several connections would still add up |
| Measure each turn's time | Much of the work is in the client's tasks, and the tests would depend on a clock |
| Wait after the snapshot has ended | Its values would no longer be counted, nor its deadline kept. So the wait is a step of the snapshot |

Test: `LargeRequestsTest`.
