# How long a command takes to start

Scripts call `get`, `put` and `status` in loops, and each call starts a JVM that loads about 3,500 classes.
We timed `get` against a local cluster, ten runs each with `hyperfine`, on eight cores of a busy shared
machine. All had the quick compiler only, and the serial collector.

| Start | Mean | Range | Cost after each build |
|---|---|---|---|
| Plain | 1.16 s | 1.05 to 1.48 s | none |
| A class archive (`-XX:ArchiveClassesAtExit`) | 0.75 s | 0.65 to 1.01 s | 3.3 s, 20 MB |
| JDK 25's ahead-of-time cache | 0.71 s | 0.59 to 1.00 s | 6.2 s, 36 MB |
| The class archive, through `bin/rangefence` | 0.83 s | 0.72 to 1.10 s | |

We expected much more of the ahead-of-time cache, since it also takes picocli's classes, which are too old
a format for the class archive. The difference was within the noise, so we kept the archive, which is
cheaper to make. The launcher makes it from `Rehearsal`, a run that needs no cluster, under a temporary name.
We passed over `-XX:+AutoCreateSharedArchive`, because it would record whichever command came first, which is
often `--help`.

`Main` also describes only the named command to picocli, rather than all of them. A program that makes many
calls should use the Java client or the gateway.
