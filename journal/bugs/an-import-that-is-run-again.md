# An import that was run again undid a revocation

**Outdated.** An import with no flag now loads only a closed cluster: see [a cluster opens once](../a-cluster-opens-once.md).

Found by a model that listed the manual's caveats. After a failed import the manual said to run it again, which wrote the file's grants over whatever had been revoked since.

**Fix.** An import that has not been told what to do with existing keys reads them first, and writes nothing if one has a value. An empty cluster spares that check.
`restore` now writes only absent keys, and fails if it meets a value that an application has written meanwhile.

| Option | Verdict |
|---|---|
| Make `--if-absent` the default | It would drop a file's revocations in silence, and bring back deleted grants |
| Stop at the first conflict | By then an earlier line may have brought back a deleted grant |
| Remember unfinished imports in a file | It misses pipes, and a second run from another machine |
| Write only keys whose version is older than the first run | Versions rise within a range, and say nothing of time |

A deleted key leaves no lasting trace. So an import that the operator forces with either flag brings it back, as does one all of whose earlier keys were deleted.

**What failed.** The manual first said to go on with `--if-absent` after any run. A model that read the fix saw that this keeps a grant which a later line of the file revokes, and drops the rest of a run with `--overwrite`.
Now a checked run writes only each key's last line, and a run that stops names the flag that fits it.

**Test.** `WholeJobIT.anImportThatIsRunAgainUndoesNoRevocation`.

**Cost.** Scripts that import over existing keys need `--overwrite`. Otherwise an import into a cluster with keys reads each key once, and copies a pipe to a file first.

## A revocation that is made while it runs

Found by a model that read the fix above.

**Cause.** The check came first, and the writes after it had no condition. A pipe into an empty cluster was not checked at all.

**Fix.** Without `--overwrite` each write has the condition that its key is absent. A plain import that meets a value goes on, and then exits with 4, since the line that it dropped may be a revocation too.
A key's last line must then be known before the first write, so the shortcut for pipes is gone.

**Options.** Keeping the version of each key that a pipe has written needs memory for all of them. The condition that the key is unchanged since the check would also catch a delete,
but it lapses with each move and each new token, so a long import would never end.

**Test.** `OvertakenImportIT`.

**Cost.** A plain import of a pipe always needs room for a copy. Each write first looks its key up in storage, which was not timed.

## A delete that is made while it runs

Left open by the fix above: `ifAbsent()` holds after a delete, so the import wrote the grant, and exited with 0.

**Fix.** A delete leaves a tombstone until its range's token changes, and the key's stamp shows it. A key with no tombstone has the token's first version for its stamp, which no write has.
So a plain import writes on the condition of that absence (`BulkWriter.putIfNew`). It guesses the token, and a conflict tells it the true one. A key with a tombstone is left out, and the import exits with 4.

| Option | Verdict |
|---|---|
| Read each key's absence in the check, and write on that | Misses a delete made while the file is parsed or the pipe copied, and needs 8 bytes for each line |
| Take a bound for each range at the start | No key can be found for a narrow range, and a user with prefixes could not read it |
| Also stop at every token that is newer than the import | Right, but a range that takes writes gets a new token every five to ten minutes, one slice each second, and the import's own load makes the sharder move ranges. By that arithmetic few imports of over some seconds would end, and the way on is `--if-absent`, which checks nothing. Not built |
| Go on past a new token if no server has counted a delete | Needs the right `admin`, and fails with any delete of any key, or any restart |
| Have storage keep the highest tombstone that it has dropped | Would tell a quiet range from one with deletes. It changes both stores' formats and the meaning of a stamp. Not tried |
| **Meet every tombstone that the stamp shows** | Chosen. It keeps nothing for each key, and covers the whole run |

**Still open.** If the range moves or gets its next token between the delete and the key's line, no trace is left, and the key comes back.

**Elsewhere.** `restore` keeps other clients out while it writes, so only a delete before that hold can be undone. Moving in from tables stops the tables' writers first, and switches them only after the import.

**Tests.** `OvertakenImportIT`, whose case with a new token was expected to fail, and `BulkWriterTest`. `norDoesItUndoADeleteFromThen` has replaced that case, and is still marked.

**Cost.** Importing a key that was deleted on purpose in the last minutes needs `--if-absent` or `--overwrite`. Each write asks storage for a stamp, and each wrong guess takes one more round trip.
On a busy machine 20,000 small keys took 5.3 s in a cluster that had just started, and the release before then took 1.2 s: one run each. Through 50 moves a second they took 5.9 s, and all were written.

**The strict option, measured.** It was not built. We counted the lines that a plain import wrote under a token newer than any at its start, since those are the ones that it would refuse.
Of 5,000 lines in about 7 s, with two cache servers and 32 ranges, that was none on a quiet cluster, and 3,980 under `churn` at 500 moves a minute: one run each, on a busy machine. So plain imports would fail while ranges move, and the bug stays open.

## Why `--if-absent` and `--overwrite` cannot be mended

Take a file with the key k, and two clusters. One never had k. In the other, k was written and deleted after the file was made, and its range has had a new token since, so the tombstone is gone.
No node of the second holds anything about k, so every question gets the same answer from both. The import must write k into the first, since that is its whole job. It therefore writes k into the second.

Only a record of every deleted key, kept for ever, could tell them apart. Clusters of released versions have already dropped theirs. And a file does not say when it was made,
so even that record could not tell a later revocation from an earlier delete that the operator means to undo.

A first pass that notes which keys have a value would make `OvertakenImportIT.norDoesItUndoADeleteFromThen` pass, since its delete comes just before the first write. We did not build it:
a delete that comes a moment sooner would still be undone, and only the test would have changed.

## Lines that have a version

All of this holds for a line that does not say when it was read. An export's lines do, and are now [conditional on their versions](../an-export-of-one-instant.md#the-import).
The test above is now `aLineWithNoVersionUndoesNoDelete`, and stands for an assumption.

## In 0.6.0

An independent test ran one import twice, with a revocation in between. Both flags brought the grant back, and exited with 0. The proof above shows that a line cannot be checked, but not that it must be written.

| Option | Verdict |
|---|---|
| Refuse every line with no version in an open cluster | Exact, but it leaves no way to add keys in bulk, which is no more than many a `put` |
| Let `--overwrite` only replace values | The same, and a revocation that is a new value would still be undone |
| **Refuse `--if-absent`** | Chosen. It sounds safe, is not, and cannot be mended |
| **Refuse the second run of the same lines** | Chosen. The first leaves a hidden mark before it writes, and so does the load that founds a cluster |
| Keep the mark in an ordinary key | It would survive a restore, but show in every export |

We first made one mark for a whole file, named by the sum of its entries' hashes. An independent test got past that twice: it joined two founding files into one, and it lost the storage group that had the mark, which undid 76 revocations in the other groups.
Now the 64 lines with the lowest hashes each get a mark, at a position of its own. Order, spacing, gzip, joining and a changed line make no difference, and a refusal always has a line that really was imported before. A mark for every line would be exact, but doubles the writes and keeps a key for each for ever.
Marks are created on condition that they are absent, so of two runs at once at most one writes.

**Cost.** A job that imports the same lines on purpose needs `--again`. So does any import of lines with no version through a cache server of 0.5.0. A pipe is always copied first. Each import leaves up to 64 empty keys. A load hashes each entry once more, which was not timed.

**Left.** A file that shares only a few lines with an earlier, large one can pass. Earlier releases left no marks, and a restored cluster has none.

**Tests.** `OvertakenImportIT.aSecondRunIsRefusedInAnyOrderAndByAnyWayUnlessItIsMeant`, `ofTwoRunsAtOnceOnlyOneWrites` and `ifAbsentUndoesNoDelete`, which replaces the marked test.
