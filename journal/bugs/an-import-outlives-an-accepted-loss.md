# An import outlives an accepted loss

Found by a model that read the code after [the same bug in `restore`](a-restore-outlives-an-accepted-loss.md). An import waits through a fail-over. If the operator then accepted the loss of its earlier writes, it went on and exited with 0.

**Fix.** It notes each write's key and version in a temporary file, and at its end asks storage for each key's stamp. A lower stamp, or that of a key with no trace, is a loss, and the import exits with 4.

| Option | Verdict |
|---|---|
| Read the values back, as `restore` does | An import runs beside other writers, whose changes would look like losses. A pipe cannot be read twice, and two of the three modes need no right to read |
| Ask the controllers whether a loss was accepted | Needs the right `admin`, and an import must work while they are down |
| Check only the last write under each token | Writes commit out of order, and a lost tablet may hold none of those |
| **Check every write's stamp** | Chosen |

**Limits.** A key that is deleted behind the import, and whose range then gets a new token, is reported too: the message names both causes.
A loss that is accepted after a key's check is like one after the import. A run that stops at a failed write or a bad line checks nothing.

**Tests.** `OvertakenImportIT`, in which an acknowledgement with no write stands in for the loss.

**Cost.** One more request and one read of storage for each key, and temporary room for the keys, also for a pipe with `--overwrite`.
