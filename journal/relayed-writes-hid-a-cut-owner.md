# Relayed writes hid an owner that was cut off

**Shipped.** The figures are from the tree of 03daedd8, which was never released.

Evidence: one failure of `verify traps`, the controller's figures in two runs, and a simulated test.

`traps` cuts an owner off from all its clients, and waits for the controllers to replace it (L8). Once it waited 90 s in vain, although every promise held: reads went through backups, and writes through relays.

L8 compares the reads that clients divert with the load that the owner reports. Before writes had a way round, a cut owner reported nothing. Now the relayed writes reach it, and each counts as 16 hits.
With the link cut for all clients, the owner still reported 2,200 to 3,900 a second, against complaints of 3,100 to 5,800. An owner of a much-written key came out ahead, and stayed.

| Option | Why not, or why |
|---|---|
| Report reads apart from writes | The cleanest, but a report's shape cannot change without a new version of the lease protocol. |
| The owner leaves out writes that come from a server | A linked application's writes come from a server too, and the sharder needs them. |
| The relay complains of each write once | The two sides then cancel only on average. They are sampled in different periods, so with many writes the noise decides. |
| The relay complains of each write twice | Chosen. One cancels what the owner counts, and the other counts. So the rule is "more work goes round than arrives directly", for reads and writes alike. |

The lesson: a new way round a fault also changes the evidence by which the fault is found. We had tested the detour with one client cut, and L8 with no detour.
