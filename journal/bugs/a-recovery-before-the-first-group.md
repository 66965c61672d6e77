# A recovery before storage had a group

If the controllers lost their disks during `create`, the storage nodes had the cluster's id and no group. `create` refused them, and `recover` waited for data that had never existed.

No rule can end that by itself. Nodes that were added to a full cluster, and have no replica yet, look the same while the nodes with the data are down.
So it takes the operator's word, as any other position that is given up does. `recover --without-missing` used to refuse to give up every position. It now does so if `initial-storage` nodes report and none has data, which is what `create` asks for.
Placement then makes one group, with an id far above any that it has heard of, and that group takes over all positions. The balancer does the rest.

`LoadsTest` used to wait for storage's groups before it lost the controllers. It no longer does, and fails without the new step.
