# A bit that flipped in placement's snapshot went unnoticed

Found when we looked for the mistake of [the controllers' snapshot](a-flipped-bit-gets-a-good-checksum.md) elsewhere. Raft sums a snapshot's files only after they are written, and the plan's file had no checksum of its own.

The plan now writes a second file with the sum of the bytes that it meant. Release 0.4.0 ignores that file, and a snapshot without it still opens.

Test: `PlanTest.aBitThatFlipsBeforeASnapshotIsSummedIsNoticed`.
