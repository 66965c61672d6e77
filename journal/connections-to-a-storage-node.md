# Connections to a storage node

## The problem

Each cache loop has three connections to each group's leader: one for writes and questions about marked keys, one for misses, and one for the rest. The first kind was never closed after a change of leader.
145 servers of 32 loops make 13,920 for a node, and 4,640 more for each group that it once led. The limit was 16,384, and beyond it every new connection was closed, Raft's too.

## Options

| Option | Verdict |
|---|---|
| A server's loops share their connections | A few hundred would do. But each write, miss and question would change threads twice, and a reader waits for those questions. Not built |
| Close the third connection while it is idle | A third fewer. It carries the search for a leader, so each failover would begin with thousands of handshakes. Not built |
| Close the lane to a former leader | Built. It waits 31 s, so that no call is still open there |
| A limit that follows the limit on open files | Built, up to 65,536. The old number had no reason behind it |
| Keep room for peers | Built. A caller's role is known only after its handshake, so at the limit the oldest unfinished handshake makes way |

So the count is bounded and the limit is higher, but a settled cluster has as many connections as before. We have not run a node with 13,920 of them.
