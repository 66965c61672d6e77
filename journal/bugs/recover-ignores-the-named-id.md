# `recover` and `create` ignored the id that they were given

Found by an independent test of 0.5.0.

**How it showed.** An operator named the real cluster's id, and had left a storage node on the folder of one that was created by mistake. `recover` exited with 4, and recovered the mistaken cluster, in which a ban read as absent. `create --cluster ID` founded an empty cluster.

**Cause.** The handshake compares ids, but empty controllers have none, and so admit every caller. Only loads checked for that, in the command.

**Fix.** The handshake already carries the caller's id, so no message changed. A controller with no id compares it with storage's before any request that changes something, and refuses with both ids. A recovery compares them again when it takes storage's id, since the request outlives its command. The loads' own check is gone.

**Test.** `CreateIT.commandsThatNameAnIdFoundAndRecoverNoOtherCluster`.

**Cost.** A command also takes an id from any node that it is told to connect to. So `create` through a cache server of the former cluster is refused, and says to name the controllers only.
