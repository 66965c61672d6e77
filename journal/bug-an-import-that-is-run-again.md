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
