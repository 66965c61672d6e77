# Half a file is taken for the whole

**Since then,** a line that has a `version` counts as an export's, so a file that has lost both ends is refused too. The cost is that exports of 0.1.0, which have no ends, need `--partial`.
[The last line alone](an-exports-last-line-passes-for-whole.md) is refused as well.

Found by models that tested the operator's tools and read others' bug reports. Each case exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| Gzip with a damaged second member imports the first only | The JDK's reader takes a bad later header for the end | Commons Compress reads it |
| `export - \| gzip` fails early, and the import of that file succeeds with 0 keys | An empty cluster's export was empty too | Empty input is refused, and an empty cluster's export has one line without a key |
| `batch --put-lines` commits 5 of 10 keys of a cut export | The caller had to ask the reader whether the end was missing, and this one did not | The reader itself refuses at the end of input |
| By reading: a cut export followed by an export of one key passed | That one line was marked as an end | It is marked as whole |
| `import --if-absent` keeps a key's first line, and drops its revocation | The later line conflicts with the import's own write | Only a key's last line is written |
| `export` replaces a symbolic link, and the file behind it stays stale | The draft was renamed over the name as given | Links are followed. An open file such as `/dev/stdout` is appended to. The folder is synced |
| By reading: a bad last line of a pipe hid a failed write | The failure came from closing the writer, and was suppressed | A failed write is reported first |
| Base64 as PostgreSQL wraps it was refused | The strict decoder | Line breaks are removed first |

Tests: `LineReaderTest`, which cuts a gzip file at every byte, `LastLinesTest`, and `WholeJobIT`. The hidden failure and the folder's sync have no test.

## Options for a key's last line

| Option | Verdict |
|---|---|
| Remember the versions that this import wrote, and overwrite those | Our first plan. It shows the grant for a moment, and a second run after a crash takes the first run's line for somebody else's value |
| Keep every key in memory | 300 million keys do not fit |
| A Bloom filter finds the keys that may repeat, and only those are kept | Chosen. It is exact, costs 12 bits a key and one more pass. A pipe must be copied to a file first |

Marks on lines of their own would have been simpler than marks on the first and last key. But programs that count or parse an export's lines would have broken.

A stopped import used to exit with 3, "certainly not applied", although earlier lines were in. It now exits with 4.

## Later: an export without its first lines

An end without a beginning was let through, because 0.2.0 marked an export's only line as its end. Now that is accepted only if no unmarked line comes before it.
The last line also has the number of keys, so lines that are missing in the middle show too. What is left: the last line alone of a 0.3.0 export, and any export that has lost both ends, look like files that must import.

Gzip that `dd` or a tape had padded with zeros was refused. Zeros are skipped after a member, if nothing else follows.

Tests: `LineReaderTest.anExportThatLacksAnyOfItsLinesIsNotEither`, `anEarlierReleasesExportIsRefusedOnlyWithoutItsStart` and `gzipMayEndInZerosButNotHaveThemInside`.
