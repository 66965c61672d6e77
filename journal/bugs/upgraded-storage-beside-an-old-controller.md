# Upgraded storage nodes filled an old controller's log, and set empty replicas aside

Found by an independent test, on real processes. Beside four nodes of 0.4.1, a controller of 0.4.0 logged 471 warnings in 30 s, and a drain left files in `_set-aside` on three nodes.

Each node sent its ends five times a second, and 0.4.0 closes the link at that message. And 0.4.0 records no retirement, which was the only proof that a node took for a deletion.

A controller that has given no answer must now first answer a probe, which 0.4.0 refuses in silence (`UpgradedPlacement`). So it logs one warning for each node.
A plain pause after a failure would have been simpler. But a new leader would then take an upgraded node for an old one, and end a group without its end.

A replica whose own log has the retirement is now deleted: that is the very evidence on which the controllers record one. A replica that missed it stays until the controllers are upgraded.

Tests: the last two of `UpgradeStoriesTest`.
