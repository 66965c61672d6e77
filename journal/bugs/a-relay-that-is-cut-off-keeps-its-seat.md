# A relay that could not reach a peer kept its seat

Status: fixed. Tests: `RelaysTest`.

An independent test suspected it. With the link between the relay and one of two other servers cut, a commit took 12.4 s, and tables stayed out of memory while the cut lasted. Only the end of its session freed the seat.

The relay now always records its trouble. A server that finds it cut off, and itself reaches everybody, ends that session and sits down. To the protocol that is a relay's death. The same commit took 1.8 s, and the tables stayed in memory.

We did not have the relay resign, since the seat would go round for as long as one server lacks `--front`. Nor does a stuck drop count: a new relay would not know of it, and would open a generation for the next writer to wait on.

At first a second cluster could take the database in this way, as another independent test found. Only a server of the cluster that last opened a generation now does so.

If no server reaches all the others, commits still wait 12.3 s once. That test also saw a commit of 24 s in a fail-over, which we have not reproduced.
