# A stalled write undoes a later, acknowledged one

Found by a model that tested storage through a proxy. On one gateway connection, `SET acl editor` got `UNKNOWN`, `SET acl none` got `OK`, and `GET` then gave `editor`. `restore` did the same to a revoked grant.

The client had replaced the silent link, and the owner still took what arrived on the old one. Each write now has a deadline in its owner's clocks (C10).
[deadlines-order-writes](../deadlines-order-writes.md) has the options. What ships is smaller than what that entry describes:

| There | Here | Why |
|---|---|---|
| Two new messages for the time, which a busy server also sends unasked | The time is an optional field of `Pong`. The client pings when a link opens, and when its reading is half spent | No new message, and no state at the server |
| A refusal of its own for expiry | `UNAVAILABLE`, after which the client pings | It already had the right retry |
| Deadlines for reads too | Writes only | Only writes can undo anything |

Tests: `WriteStoriesTest`, `model/write-order.pml` with six planted bugs, a planted bug in the simulation, and the `Overtaken` check, which every recorded history now gets.

What went wrong on the way:
- We first pinged only when a write needed the time. Five tests that hold a link before its first write then failed, rightly: a new link's first write cost a round trip more.
- An attempt first allowed for 4 MB a second. A model that tested the fix saw that a value of 4.5 MB then expired on a link of 10 Mbit/s, well within its timeout. It now allows for 250 KB a second.
- `observedBy` handed out plain futures, so a write that was given up through one was not noted in time. Its futures now derive from the client's.

Costs: 18 bytes on a write. A write on a link that was idle for 3 s waits one round trip for the time. After a broken link, "unknown" comes up to 1.5 s later, and 4 s more for each MB of the write, within its timeout.
Later fixes cover a client that is [closed](a-closed-clients-write-lands-later.md) or [killed](../roll-calls.md). An old client or server behaves as before.
