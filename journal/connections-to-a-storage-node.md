# Connections to a storage node

## The problem

Each cache loop has three connections to each group's leader: one for writes and questions about marked keys, one for misses, and one for the rest. The first kind was never closed after a change of leader.
145 servers of 32 loops make 13,920 for a node, and 4,640 more for each group that it once led. The limit was 16,384, and beyond it every new connection was closed, Raft's too.

## Options

| Option | Verdict |
|---|---|
| All of a server's loops share one set of connections | A few hundred would do. But each write, miss and question would change threads twice, and a reader waits for those questions. Not built |
| They share eight sets | [Built later](#eight-sets) |
| Close the third connection while it is idle | A third fewer. It carries the search for a leader, so each failover would begin with thousands of handshakes. Not built |
| Close the lane to a former leader | Built. It waits 31 s, so that no call is still open there |
| A limit that follows the limit on open files | Built, up to 65,536. The old number had no reason behind it |
| Keep room for peers | Built. A caller's role is known only after its handshake, so at the limit the oldest unfinished handshake makes way |

The last three bounded the count and raised the limit, but a settled cluster had as many connections as before.

## Eight sets

A server of up to eight loops, which is the default, works as before. Further loops share those loops' connections, so 145 servers make 3,625 for a node, however many cores they have.
The lease keeps its own, so that a renewal from storage never waits for a busy loop.

Only the socket is shared. Each loop keeps its own queues, windows and search for the leader, so no rule changed. Two other ways lost on paper:

- Whole stores on eight of the loops would have put the encryption of all writes and misses on a quarter of the cores. Here the four loops of a set take turns to run a new connection.
- One loop for each group would give the fewest connections, but every server of two loops or more would pay for the changes of thread.

With 32 loops, `SharedLinksStoriesTest` counts 25 connections to a node, and 97 without the sharing. A real server had 25 too, and the five promises held in 32,000 recorded operations.
That machine was overloaded, and one key was out for 10.7 s, which we did not trace. **We have not timed the changes of thread:** with and without sharing, the benchmark did not end in the minute that it had there.
Each loop still has a connection of its own to the leading controller, which makes about 5,400 for 145 servers.
