# The catalog example called a dropped table readable

An independent test of 0.4.0 found it on real processes.

## How it showed

`readableBy` named a table that had been dropped: for a moment with no fault, and for good if the dropping process died.

## Cause

A drop deletes the table first, and its grants afterwards, since they may be too many for one batch. The comment said that nothing leads to those grants once the table has gone. But the index by group does, and `readableBy` read that alone.

## Fix

The batch that deletes the table also writes `dropped/ID`, and the drop's last step deletes that. `readableBy` lists those keys in the same snapshot, and leaves them out.

A key for each live table would work too. It would cost a read for each table of the answer, and existing catalogs would lack it.

## Cost

One more listing, which is nearly always empty.

## Test

`Races.readableByDuringDropTable`, which `JavaClientIT` runs, looks before each call that a drop makes. Without the fix, two of its five looks were wrong.
