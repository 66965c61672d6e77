# `create` shut out a node of an older release

A review of the code found it, and `ClusterVersionTest` showed it. A new cluster took this release's version, so a cache server of 0.3.2 never got a lease.

## Fix

`create` is refused while a controller, a storage node or a cache server that has made itself known runs an older release, and names it. A node that does not answer is no objection, since it may not have started yet.

The first draft passed its test, and no real cluster could be created with it. It asked placement for the storage nodes, as `finish-upgrade` does, and placement answers nobody before there is a cluster. The simulation leaves that check out. The nodes now come from the survey that founding uses.

## Cost

`create` waits up to 0.8 s for a silent node.

## Test

`ClusterVersionTest.noClusterIsCreatedBesideAControllerThatTheHandshakeRefuses`.

## Since the handshake refuses 0.3

A cache server or storage node of 0.3 can no longer make itself known, so only a controller's address is still named. The simulation's links went on admitting such peers, which a review of the tests noticed.
They now refuse them like the real handshake. That showed the list of early cache servers to be unreachable, and we removed it.
