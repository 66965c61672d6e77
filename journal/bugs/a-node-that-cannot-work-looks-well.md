# A node without threads, or with a read-only disk, looked well

## No thread

A model that tested a very busy machine once saw a storage node that could start no thread stay "up", while a quarter of the writes failed.

The JVM's exit on a full heap does not cover the error of a thread that cannot start. The pools for disk work start threads on demand, mostly from inside a future, which swallows the error.
The task was then lost, and whatever waited for it waited for ever. `Workers.orStop` now stops the node, so that its peers take over. `WorkersTest` shows it.

We thought of a watchdog that tries to start a thread each second. It would stop nodes that need no new thread, on a machine that could not start them again.

## A read-only disk

A model that reviewed storage saw that placement asked a node only for its free bytes, which a read-only file system still reports. Such a node was recruited for repairs that could not end.
It now reports no room, so placement passes it over and moves its replicas away. `DiskSpaceTest.aDiskThatTurnsReadOnlyOffersNoRoom` shows it.

A disk that fails every write and is still mounted for writing goes unnoticed by this check.
