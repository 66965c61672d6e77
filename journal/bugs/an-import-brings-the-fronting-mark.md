# An import brought along the mark of fronted tables

Found by a review of the code.

**Cause.** The mark is an ordinary key, so the export of a cluster that fronts tables has it. Imported into an open cluster, it said that keys under `sql/` are fronted, without the check of `front add` that none is stored.

**Fix.** An import into an open cluster leaves that line out, and says so. An import that founds a cluster still writes it, since there all keys come from the one source.

**Test.** `WholeJobIT.anImportIntoAnOpenClusterDoesNotMarkItAsFronting`.
