# An export is of one instant, and an old one undoes nothing

## The problem

Two independent tests showed wrong answers with no fault at all.

- While an export ran, a user was taken out of a group, and only then was a secret shared with that group. The export had both keys. It called itself whole, and `import` founds clusters from such files.
- A cluster was exported, two grants were revoked, and the export was imported to bring a third key back. Both grants returned, though each line named the version that it had been read at.

The manual warned of both. A warning does not help whoever checks permissions on the result.

## The export

| Option | Verdict |
|---|---|
| Scan twice, until two scans have the same versions | Needs nothing of storage, but never ends under steady writes. Not built |
| Read the backup's view | **Chosen.** It was there, and `--without-missing` used it already. The scan through the cache servers went, with the code that switched between the two in the middle of a file |

PostgreSQL had no view, since `pg_dump` is its backup.

| Who holds PostgreSQL's snapshot | Verdict |
|---|---|
| The command, with the database's address | It needs the database's password, and cannot tell a former primary, or a commit that the standby lacks |
| The leading controller | It is always there, but its reads are not what the fail-over rules were written for, and its heap is small |
| A cache server, linked or not | **Chosen.** It answers the backup's protocol as if it led the only group, so the command has one reader for both stores. The snapshot passes the confirmation that every read does |

**A view can be lost,** which a scan could not. A file then starts over. A pipe cannot take back its lines, so the export exits with 3 and writes no last mark.
Copying every export to a temporary file first would hide that, but needs room for the whole cluster where `export | gzip` needed none.
Going on from a new instant, if all keys so far still have their versions, would be right too, but only helps a cluster that takes no writes. Neither was built.

**Cost.** An export needs the right `admin`, and a way to the storage nodes. It pauses writes as a backup does. On PostgreSQL it holds back `vacuum`.

## The import

A line with a version is written on the condition of that version. Versions of a key only rise, so any write or delete since makes it fail, however long ago.
This sidesteps [the proof that deletes cannot be seen](bugs/an-import-that-is-run-again.md#why---if-absent-and---overwrite-cannot-be-mended), which holds only for lines that do not say when they were read. Those stay plain writes.

- **Left-out lines give exit code 1.** One of them may be an edit that revokes something.
- **`--if-absent` refuses such a file.** It could never write a line: the key has a value, or was deleted since. Exiting with 0 would have told an operator who wants a key back that it is back.
- **A version means nothing in another cluster.** Each counts tokens and sequences from the start, so after a restore a revoked key can have just the version that its grant had in the export. Each line therefore names its cluster.
  The first design had that only in the first line, but `grep` and `tail` drop it. It costs 46 bytes a line. Exports of earlier releases lack it, and only their versions decide.
- **`--overwrite` now writes only each key's last line** of a file. Otherwise the first of two lines with one version would have won.

## Repeated keys

To find those last lines, the import kept every key that a Bloom filter took for a repeat. A million keys that came twice exhausted a container of 512 MiB.
Several passes over the file, each for some of the keys, would bound the heap, but parse a large file hundreds of times.
Now 128 bits of each key's hash and the line's number go into up to 256 temporary files, which the check for strangers' keys shares. The heap holds one file's keys, and a bit for each line. The filter and its library went.

## Tests

`ExportIT` holds an export at its first line with a full pipe, on both stores, and deletes and adds keys meanwhile. `OvertakenImportIT` has the old export and the other cluster's version.
`WithoutMissingIT` used to require that a piped export goes on past a group that is lost meanwhile. Its two halves were then of two instants, so it now requires a failure, and the same keys from the next run.
With the old export, `ExportIT` found 96 of its 100 keys on each store.

By hand, once on each store: the view's holder was killed during an export of 40,000 keys and 153 MB, with two values of 16 MiB, and four keys were deleted. The file started over, and was exact. A pipe that rested for 70 s ended whole.
No test in the suite covers a file that starts over.

## What an independent test found

It took 37 exports under writes and kills, on both stores. Each was of one instant, and had every acknowledged write. They were short, so few kills met an open view. No old export undid anything.

- `"version": null`, as a misspelt `jq` or a data frame writes it, made a line a plain write, which brought a deleted grant back. It is now refused.
- By reading: only the cache server's own timer ended a view, so a frozen server would have held back `vacuum` for good. The database now ends one that is idle for five minutes, and a live export keeps it busy.
- A second run of one import leaves out the lines that the first wrote. That is safe, and the message and the manual now say so.
