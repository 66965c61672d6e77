# Sorting an import

Status: current. [Loads straight into storage](loads-straight-into-storage.md#the-runs) has the runs.

## The problem

An import of one file used one core, which parsed it three times: to check it, to find each key's last line, and to write it. A load straight into storage also wants its keys in order.

Now threads parse the file once, in stretches, and sort those into runs. The sorted copy also replaced the hashes by which a second reading noticed a changed file.
The price is a temporary file as large as the data, which an import did not need before.

## Options that lost

None of these was built.

| Question | Option | Why not |
|---|---|---|
| Where to cut JSON | Scan for the ends of strings and objects first | That is a second parser, on one thread. A guess costs nothing, since a wrong cut cannot parse, and the file is then read as before |
| How to sort | Append each entry to one of 256 files, and sort each in memory | A large tag or a large import does not fit. Runs bound the memory whatever the keys are |
| | RocksDB as the sorter | It would load a native library into the command, and write each entry several times |
| How to name the source | A sum of hashes, in parallel | A load that release 0.4 began could not go on. All entries are still hashed in order, though no longer by the thread that reads the file |

## The independent test

It imported files with byte order marks and CRLF on a heap of 128 MiB, in UTF-16, with no place to cut in 64 MiB, and pretty-printed in two gzip members. A bad line and a cut gzip were named.
It found two small faults, which are fixed. A `--scratch` folder that did not exist was reported by a file's name. The progress counted both passes over a file that was read twice.
