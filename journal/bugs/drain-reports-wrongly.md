# `drain` called a full node drained, and a running drain refused

Found by an independent test of the operator's tools, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| The controllers were rebuilt during a drain. It exited with 0, and the node held 24 tablets. `cluster remove` would then have deleted them | A node that the overview lacked counted as drained | It counts only if every position has a leader and no group names the node. A node that is listed and no longer draining ends the command with 4 |
| The controllers were down for 20 s. It exited with 3, and the node was emptied | A failed look was passed on as a refusal | Once the order is taken, a failure exits with 4 |

Taking every missing node for a failure would be simpler. But the controllers forget a dead node as soon as it is empty, and that drain has succeeded.

**Test.** `DrainsTest`. With the two fixes taken out again, rebuilt controllers give exit 0 and silent ones exit 3, so both of its cases fail.
