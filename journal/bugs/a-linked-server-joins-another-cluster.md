# A linked cache answered from a cluster that it was told to refuse

An independent test of 0.4.0 found it on real processes.

## How it showed

An application built its linked cache with `onlyClusterId`. The cluster then lost its disks and was created anew. A plain client failed every call, as promised. The linked cache said "not found" for its own share of the keys.

## Cause

A linked cache has two sets of links, one for its client and one for its server. The setting reached only the client's. The server followed the new cluster, got ranges, and answered the application from memory, which passes no link.

## Fix

The builder gives the server's links the same id before the server starts. `clusterId` now holds for the server too.

We could have compared the two ids at each local read. That would cost every hit, and the server would still serve the new cluster's other clients.

## Cost

`ClientBuilder` has one more public method, `applyClusterIdTo`, since the linked cache is in another module.

## Test

`LinkedClusterIdIT`. Without the fix, the new cluster can move a key to the application's server.
