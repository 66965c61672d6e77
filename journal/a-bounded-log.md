# A log that outruns its snapshots

## The problem

`SnapshotPolicy` looked every 50 ms, and nothing slowed a writer while a snapshot was late. So the log had no bound. A test that writes 40 MB and expects under 30 MB of log
failed now and then. It had been paced, which hid the fault.

## Options

| Option | Verdict |
|---|---|
| Start the snapshot at once, without the tick | Not built. It narrows the race, and a slow snapshot still loses it |
| The log's thread waits for the snapshot | Not built. Followers commit without the leader's disk, so the backlog would only move into the leader's memory, and reach its disk later |
| **Take no entries beyond a limit** | `LogLimit`. A leader refuses commands as busy, and a follower declines appends, as it does for a full disk |

The limit is the distance between cuts, plus four times the state, plus what the machine asks for: 2 MiB by default, and 512 MiB in storage, whose snapshot waits for a flush.
So a large state never meets it. The same slack bounds a file that grows because the next one is late.

- While snapshots fail, or the disk is too full for one, there is no limit, since only further entries can make room.
- A replica that stays at the limit for 3 s counts as stalled, so a hung snapshot costs an election and not an outage.
- The limit never falls between two cuts. Otherwise the end of a peer's copy, which allows a longer log, would stop all writes.

The test has its first form again, and a second one holds a snapshot back and counts what is taken. In 32 runs, four at a time, the log ended at 14 to 23 MB.
Much of that was spare files, so a short log now has smaller ones, and 64 runs gave 11 to 16 MB.

## What we got wrong

We first charged each entry the 4 KiB of a batch of one, and a burst of 1,000 small commands was refused. Padding is now counted when a batch is written.
