# An old server outlived its cluster

## How it showed

[which-cluster-is-this.md](which-cluster-is-this.md) recorded it. After a cluster is created anew, an old cache server that is cut off serves old values until its lease runs out.
Servers that follow the new cluster waited for that, but new processes could not know to. The simulation shows it once the other servers are restarted.

## Cause

A new cluster granted ranges as soon as it had storage.

## Fix

A controller founds a cluster only after it has led for a lease term and the 600 ms of L10. The old controllers had lost their majority by then, since the new ones have their addresses.

Waiting the longest possible term would add 12 s to every first start. We wait the configured one, so an operator who also shortens `lease-term` must stop the old servers.

## Tests

`DiskDisastersTest.aClusterThatIsCreatedAnewOutwaitsAnOldServerThatIsCutOff`, and a planted bug that takes the wait out.
The followers' own wait now matters only when the term was shortened, so its planted bug runs in such a story.

## Cost

A first start takes up to 2.6 s longer with the default term, less what storage needs to form meanwhile.
