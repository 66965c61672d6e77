# A new leader forgot which servers were barred

An independent test of 0.4.0 found it on real processes.

## How it showed

After the leading controller restarted, a server with a closed port got its whole share back. For 14 s, 8% of writes took over 3 s.

## Cause

Only the leader's memory had the bar.

## Fix

| Option | Verdict |
|---|---|
| Put every server with few ranges on trial after an election | A server that had just joined would refuse moves for half a minute |
| Dial every empty server first | One that only the controllers cannot dial would never get a range |
| The server remembers its bar | A server of 0.4.0 cannot read a new message |
| A new command in the log | It stops a controller of 0.4.0, and nothing tells the two releases apart on a link |
| **A drain of the lease's negated id** | Built. 0.4.0 finds no such lease, and does nothing |

The log says only that a server has yet to pass its trial. A new leader bars it for 30 s if it has no ranges, and otherwise goes on with the trial. Snapshots keep it in a second file, `annex`, which 0.4.0 does not read.

## Cost

An election starts the 30 s again, and forgets how often the wait had doubled.

## Tests

`ClosedPortTest.aNewLeaderKeepsItBarred`, and the two after it. The independent script waited for a second ban, which a closed port no longer gets, since its first does not end. Our copy waits for the first.
