# An operator's orders were undone

## How it showed

A model that tested ownership found three cases. A drained server that was paused for 8 s got 341 ranges. The sharder moved an operator's ranges after 14 s.
And a move sent within 3 ms of a split gave the other half to a third server, in 6 of 60 rounds.

## Cause

The drain was a mark on the lease. A pin named only a range's first position, so the pieces that the sharder split off were free to move. A range counted as at rest while its split was being committed.

## Fix

- The upper 48 bits of a lease's nonce name its process, and the controllers remember a drained process whose lease ran out. Having the server remember would need new messages, and would miss a pause during the drain.
- Pins are intervals, so every piece of a split stays pinned. We first forbade the split too, and `ShardingIT` rightly failed: a hot key still gets a range of its own.
- A range is busy from the submission of its split or merge. So an unfenced grant is now split only around a silent storage group.

## Tests

`OperatorOrdersTest` has a story for each, and the three real cases pass.

## Cost

While a drained server's lease has run out, the controllers' snapshot has a form that the last release cannot read.
