# A drained linked server pulled clients back to its frozen map

Found by an independent test of 0.5.0.

**How it showed.** A linked application drained, and ran on. The other cache server was replaced by one at a new address, which later crashed and came back. The application's writes then failed with no end, and so did those of a client that had it among its seeds.

**Cause.** A client gives up a map that no server has matched for 2 s. While the owner was down it heard only the drained server, took that one's last map, and with it forgot every address that the newer map had named.

**Fix.** The client goes on asking the servers of a map that it has given up, until some map is as new.

**Options.** The rule was made for clusters that are created anew, which [no client follows now](../nothing-follows-a-restore.md), so we meant to delete it. But map epochs follow tokens, and a recovery on storage that went back can leave them below a running client's. A drained server could also report no map, but one that is cut off from the controllers has a frozen map too.

**Test.** `FrozenMapTest`.
