# Four faults around an import

Independent tests found them on real processes. None gave a wrong answer.

| How it showed | Cause | Fix | Test in `ClosedClusterIT` |
|---|---|---|---|
| `--overwrite` failed for want of a temporary folder, though it was given `--scratch` | Only the sorting used that option | Every temporary file goes there | `anImportIntoItChecksForFrontedKeysAndKeepsItsFilesInTheScratchFolder` |
| A key under `sql/` was retried for 30 s in a fronting cluster, with half of the file written | The check of the file did not know of the reservation | It asks the controllers at the first such key | The same |
| A cluster whose load had died refused every key, while each `/health` said only `up` | No check looked at the opening | The controllers' `/health` has a line for it. There is still no alert, since one would fire during every long restore | `aClusterStaysClosedThroughARecoveryAndThenOpensForGood` |
| A first import ran out of 512 MiB on indented lines, or on values of 8 MiB | It copies up to 64 MiB while it looks for a line that begins with a brace. The cause for large values was not traced | Open. We tried no fix | `indentedLinesNeedNoMoreHeapThanOthers` is marked |
