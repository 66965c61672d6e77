# An import that was run again undid a revocation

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
but it lapses with each move and each new token, so a long import would never end. A delete of a key that the import has yet to write counts as one made before the import.

**Test.** `OvertakenImportIT`. Its case of a delete is expected to fail.

**Cost.** A plain import of a pipe always needs room for a copy. Each write first looks its key up in storage, which was not timed.
