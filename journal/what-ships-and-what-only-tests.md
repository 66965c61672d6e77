# What ships, and what only tests

A review of 0.4.1 found that the command stood on `testing/tools`. The loader behind `import` and `restore`, the keyring, cluster access and local clusters all lived there, so a change "to the tests" could change a restore.
The archive had 142 MB. Of those, 92 were RocksDB for 15 platforms. It also had the benchmark's Redis clients and the journal, and no list of its jars' licences.

## The modules

`admin/loader` and `admin/cluster` now hold that code, in unchanged packages. The loader is apart because the simulation runs it. The fault proxy went along, since `cluster up --faults` is a documented command.

The command must still offer `bench` and `verify` in a checkout.

| Option | Verdict |
|---|---|
| A second main class, chosen by the start script | `--help` and `help bench` would not know the two commands, and `java -jar` would lose them |
| The command names their classes in strings | The same dependency, hidden from the compiler |
| A module for the acceptance tests, so that the command's pom never names the tools | The cleanest. But outside scripts read the jars in `cli/target/lib`, and every test would have moved while others changed them |
| A service, `MoreCommands`, whose jar the manifest names and may lack | Chosen. The pom has the tools as `provided`, and `ArchitectureTest` forbids their use |

## The archives

| | 0.4.1 | Now |
|---|---|---|
| The main archive | 142 MB | 51 MB |
| With `bench` and `verify` | The same file | 59 MB |

The second archive is a whole installation. One that is unpacked over the first would be 8 MB, but the JVM drops an archive of classes when a jar appears that was missing, and the two could be of different releases.

RocksDB publishes a jar for x86-64 alone, but none for ARM, so the build repacks the large one. Builds for musl would add 12 MB, and are left out. A checkout keeps the whole jar.

## What went wrong

After the move Maven chose commons-io 2.20 for the command, while the servers' manifest named 2.22. The JVM passes over a missing jar in silence. We saw it only by reading the generated notices.
The version is now fixed for all modules, and `ArchiveIT` checks that each jar which a manifest names is in the archive.
