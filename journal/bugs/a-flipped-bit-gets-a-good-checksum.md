# A flipped bit got a good checksum, and spread to every replica

Found by a model that tested storage's disks.

## How it showed

One bit flipped in a young blob file on a leader. The other two disks were then replaced, one at a time, each once all three nodes were healthy.
The value was gone from all three, and health said 200 throughout.

## Cause

`Shelf` took a file's CRC from the disk when the file first entered a snapshot. Every later check compared with that CRC, so damage from between
the flush and the snapshot was sealed in. RocksDB has checksums of its own, but looks only at the values that are read.

## Options

| Option | Why, or why not |
|---|---|
| RocksDB's checksums of whole files | Files that exist already have none, and the Java interface cannot verify them |
| `verifyChecksum` of the database | It skips blob files, and reads all 100 GB where a snapshot adds 256 MiB |
| Read every value of a new file through RocksDB | Nothing says which keys a blob file holds |
| **Check each file against the checksums inside it** | Chosen. RocksDB checks tables. We follow the framing of blob files and manifests, in 60 lines that a test holds to the real library |

## Fix

A machine offers a `FileCheck`. `Shelf` runs it after it has summed a new file, so no moment is left uncovered. It runs again on the receiver of a copy, and in
`Scrubber`, which is how the snapshots of existing clusters are covered. A receiver that finds damage has the sender look, and the sender then stops.

The manifest is checked too, since RocksDB takes a damaged length in its last block for a torn write, and opens an older state without a word.

A blob file that is missing is now damage, at a start and at a checkpoint. Before, each snapshot failed with a warning and the log grew without end.
Any other three failures in a row show in health.

## Tests

`RocksEngineTest.aFlippedBitInACheckpointIsFound` flips a bit in every third byte of each kind of file. `SnapshotTest` has rot from before a snapshot, and rot that an earlier release summed.

## Cost, and what is left

A new file is read twice, the second time from the page cache, on a worker. No format changed.

- The check at a start uses only the CRC. Otherwise a cluster whose three copies already share damage would not start at all. Such a group still cannot refill a replica:
  each sender stops in turn. It needs a restore. `SnapshotTest.aGroupWhoseCopiesShareOldRotRefillsAReplica` is expected to fail.
  A refill would have to pass on a file that is known to be damaged, or to drop keys that it cannot name.
- The controllers' and placement's snapshots are summed from the page cache within a moment of being written, and have no checksums inside.

## Why shared damage stays

We read the copy's code again, and built nothing. The damaged bytes exist nowhere, so no refill can give a whole replica.

| Option | Why not |
|---|---|
| Take the file if every voter's has the same sum | The new replica's own `Scrubber` stops it, and it discards the copy as soon as its peers commit without it. That check would have to be switched off for the file, and the group would look healthy with a value gone |
| Copy every key that can be read | A damaged block of a table hides which keys it held. They would read as absent, or as an older value from a lower level: a wrong answer in place of an error |
