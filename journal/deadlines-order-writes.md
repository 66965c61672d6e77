# Deadlines put writes in order

**Shipped for writes,** in a smaller form: see [the bug](bugs/a-late-write-undoes-a-later-one.md). The rest describes the tree of 03daedd8, which was never released.

Evidence: `model/write-order.pml` and its six planted bugs, `WriteStoriesTest`, the `Overtaken` check of every history, and a planted bug in the simulation.

## The problem

On one gateway connection, `SET acl editor` got `UNKNOWN`, `SET acl none` got `OK`, and `GET` then gave `editor`. A proxy had held the first
write. The client had replaced the silent link, and the owner still took what arrived on the old one. `restore` did the same to a revoked grant,
and exited with 0. No checker saw it, since all of them let a write of unknown outcome land at any time, and the promises allowed that.

## The options

| Option | Covers | Costs |
|---|---|---|
| Name the client, and number its links or its writes. The owner refuses what is older than the client's last acknowledged write | One client object. A gateway has one for each loop, so a Redis client that reconnects is not covered. Nor is a second `rangefence put` | A table of clients at each owner, which only a deadline lets it forget. It needs no clock |
| Send one key's writes one at a time | One client object, and not a write whose link is lost | One commit's round trip for each write of a hot key. Queued writes could no longer commit as one (C5) |
| Send the remaining time with each write | Nothing: it starts afresh when the held message arrives. `BUG_REMAINING_TIME` shows that | |
| A deadline in the owner's clocks, and "unknown" only once it has passed (kept) | Every client, loop, gateway and process | The bound on drift that leases already assume. After a broken link, "unknown" comes up to 1.5 s late |

An owner needed the deadline anyway, to refuse what nobody waits for. With it, the order needs no state at the owner at all.
When a caller hears "unknown", the write is either at storage and holds its keys' claim, or it will never be sent there. A later write waits for that claim.

The deadline of one attempt is not the write's timeout. It is 1.5 s at most, with more for a large value, or twice the last refused attempt's round trip if that is more.
Otherwise a broken link would hold its callers for their whole timeout, which may be for ever. An attempt that expires is refused, and so is sent again.

## What each detail is for

- **The check is the last step before storage.** Writes that wait may pass each other (C5), so a check on arrival is too early (`BUG_CHECKED_ON_ARRIVAL_ONLY`).
- **Both clocks.** An owner that is suspended for less than its lease has a monotonic clock that stood still (`BUG_WALL_CLOCK_IGNORED`). A wall clock that steps
  forwards expires the writes in flight. They are refused, the client is told the new time, and it sends them again.
- **Only the last reading counts.** Keeping the reading with the latest deadline would avoid some early expiries. But a reading from before a suspension is ahead of the owner.
- **Nothing expires at storage.** A doubtful write is resent until it is settled, and keeps its claim (`BUG_EXPIRY_REFUSES_A_DOUBT`, `BUG_CLAIM_ENDS_AT_DEADLINE`).
- **A caller can stop waiting sooner,** by an interrupt, `cancel` or `orTimeout`. That client's later writes at the position then wait (`AbandonedWrites`).
  A callback on the future cannot note this in time: callbacks run newest first, so the application's own, which sends the revocation, would run before it.
  The future itself notes it, and so does every stage that is derived from it.

## What failed

The server first told its time every 250 ms to any link with a request. On the quiet links of a large cluster, that is one more message for most
requests: `FanOutTest` counted 15.7 for each query, against its limit of 14. It now tells a link after 64 requests, or when one has expired. A read on
a link with an old reading goes without a deadline, and a write asks for the time first, which costs a round trip on a link that was idle for 3 s.

## What is not covered

A client that is closed or dies reports "unknown" at once, or not at all. Its write can be taken up until the attempt's deadline.
A client or an owner of 0.2.0 has no deadlines. Since 0.4.0 [neither is accepted](one-release-back.md).
