# A load's exit codes and advice mislead

Found by a review of the code.

| What it said | Why that was wrong | Now | Test |
|---|---|---|---|
| `import --overwrite` of a pipe with a bad line exited with 2 | The lines before it were in | 4 | `OvertakenImportIT.aPipeWithABadLineDoesNotSayThatNothingChanged` |
| A load that failed at its marks exited with 3 | It had founded the cluster, and perhaps written marks | 4, unless an existing cluster refuses the source | `HalfRestoredIT.aRunThatHasFoundedTheClusterDoesNotSayThatNothingChanged` |
| "Run this again to go on", beside keys of another source | It would stop again | That advice is left out | `ClosedClusterIT.aKeyOfAnotherSourceIsNoReasonToRunAgain` |
| "Start again on empty nodes", for keys with no marks | The cluster may have served, and hold the only copy | It says so, and names `--abandon` | None |
