# A failed storage node hangs in its exit

A storage node that met a fatal error under a flood of writes logged it, and then stayed, with 21 sockets open. Its supervisor saw a running process, and restarted nothing. A script that plants such an error showed it at the third of six tries.

We had taken `Runtime.halt` to end a process at once. It stops the JVM and then calls the C library's `exit`, which runs the native libraries' destructors. RocksDB's joins its flush threads, and one of those was waiting to call into the stopped JVM.

| Option | Verdict |
|---|---|
| Close RocksDB first | After a fatal error nothing can be trusted to close |
| Have the process kill itself after a delay | The exit code is lost, and no Java thread runs by then |
| Call `_exit` | Chosen. Every role survives a crash, so nothing is owed to a destructor |

Three ways out had the fault, and all use `Crash` now: a fatal error, a stop whose closing timed out, and a start that failed after the disk was opened.
A stop that closed everything still halts the JVM in the usual way, so that a profiler can write its file.

With the change, six nodes in turn exited. `CrashTest` does not race: it registers `abort` as a destructor, and fails with `halt`.
