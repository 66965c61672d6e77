# The client's tests hang after Lincheck

Seen twice, on a busy machine, by models that ran the client's tests. `BulkWriterTest` waited for ever for a task that it had given to the common pool. Both times `ClientRacesTest` had run before it in the same JVM.

We first blamed a closed client's watchdog, which ran on that pool for ever. The hang came back after that was fixed. A dump of the threads then showed a pool with a task and no worker at all.
Our guess is that a worker which an earlier test had started reached its idle limit of a minute while Lincheck had the JDK's classes rewritten, and left without being counted out. That would explain why it takes a slow machine. It is not proven.

Each of the client's test classes now has a JVM of its own, so none runs where Lincheck has been. No test changed. The cost is a JVM's start for each class.

`bin/test-all`, and so CI, gives every class of every module its own JVM. Plain `mvn verify` still shares JVMs in four other modules that use Lincheck: wire, raft, control and cache. No hang is on record there. `reuseForks` in the root's pom would cover them.
