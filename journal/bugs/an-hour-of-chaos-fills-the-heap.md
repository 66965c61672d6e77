# An hour of chaos filled a recorder's heap

Found by running `verify chaos --for 1h`. The paused holder of leases kept its whole history in a heap of 1 GiB.

A recorder now keeps its latest million operations on the heap, and the rest in a scratch file. [long-chaos.md](../long-chaos.md#the-recorders-memory) has the options. `OperationLogTest` shows the bound and the order.
The hour has not been run on this code.
