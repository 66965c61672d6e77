# A short lease without storms

## The problem

A dead server's ranges should take writes within 3 s, and took 7. With storage renewing leases ([renewing-a-lease-from-storage.md](renewing-a-lease-from-storage.md)),
the term could fall from 6 s to 2. But a starved machine stalls a healthy process for 2 s quite often, and each needless takeover empties a cache and adds load.

## Options

1. **A fixed 2 s.** In the story of a machine that pauses its three servers in turn, for 4 s each, every pause would cost a lease.
2. **Hurry only when the session has closed.** Safe from storms, but a frozen or cut-off server would still take 7 s.
3. **Fence early, and overlap the 0.6 s with the term.** It gains 0.6 s by declaring death 0.6 s sooner, which is the same as a shorter term.
4. **Hurry unless something else is wrong too** (L11). Expiring late is always safe, so the term is only the least that the leader waits. With a second sign
   of trouble it waits the old 6 s, so a storm is no likelier than it was. In that story one lease is lost, not six.

We built the fourth. Its price: a server that freezes within 20 s of another's trouble is replaced after 7 s, as before.

## What the tests found

- A paused server was expired while PostgreSQL was being examined, and took with it the only knowledge of a lost commit. The leader now does not hurry then.
- We first allowed one sign of trouble for each eight servers. When 997 servers started on 8 cores, 8 leases were expired in a hurry, and 77 more after the full 6 s. Later 4 live
  servers lost theirs while taking over from 100 dead ones. It is now one for each 32, and every takeover counts as a sign. A repeat on 8 cores and 32 GB grew to 1,000 servers in under 280 s, but ran out of memory after the controllers' failover, and gave no verdict.
- In that run the leading controller was killed too. No lease lapsed: the closest had 523 ms left, so its term had ended and storage's word carried it.

## Who inherits

Backups were chosen for each position, and heirs by their share of the positions. So each hot entry was read from storage twice: by its backup, and 3 s later by its heir.
Backups are now chosen for each of 1,024 slices, and a range goes to its backup unless that is a fifth above the smallest share. Its hints then need only a check of their versions.


## What one of eight costs the others

`bench catalog --objects 50000 --server-cores 8 --no-pin --fault kill-cache` on an 8-core virtual machine, at 70% of the highest load (30,000 to 32,000 queries/s).
Eight servers, storage, the controllers and the clients share those cores, and keep them 85% busy before the fault. Each figure is one run, and runs differ severalfold.

| Build | Other ranges' p99 before and through, ms | Failed queries | Longest write, s |
|---|---|---|---|
| With the short lease | 11, 22 | 0 | 2.6 |
| With heirs, second reads, and the new shedding of misses | 20, 84; 15, 63 | 0 | 3.4; not noted |
| Versions gathered for 5 ms instead of 1 | 16, 135; paused: 17, 112 | 162; 0 | 2.9; 2.4 |
| And late versions used (**kept**) | 14, 44; paused: 14, 25 | 0; 0 | 2.5; 2.7 |

So a kill still costs more than the doubling that we aimed at. We did not measure the heirs' gain alone. Three things were found:

- **A stall fed itself.** A batch of versions that took over 100 ms sent all its keys to be read whole, which is meant for a group without a leader. On a busy machine
  that made storage slower still, until reads were shed. Now a late batch cancels the reads that have not left.
- **Small batches.** With five kills in one run, the p99 rose 3.6 and 3.7 times with batches 1 ms apart, and 2.1 and 1.5 times with 5 ms and more keys a turn. The first kill is left out.
- **Cold code and shared cores.** That first kill cost 7.6 times, and in another run 4.2 times against 1.7 for the second. Storage goes from 2 cores to over 3 and the machine has none to spare;
  a cache that holds all the data has hardly run storage's code for reads. A trickle of needless reads would keep it compiled. We left that out, since a cluster with misses has them anyway.

A later build was traced in the same way, once each. It is no better, and its first row is much worse than any above. The machine and the build had both changed, and we did not find which is to blame.

| Fault, queries/s | Other ranges' p99 before and through, ms | Busy cores of 8, before and in the next 4 s | Of those, compilers | Longest write, s |
|---|---|---|---|---|
| Kill, 14,600 (70%) | 40, 1,700 | 7.1, 7.6 | 0.6, 1.3 | 3.0 |
| Pause, 14,600 | 26, 87 | 6.8, 7.3 | 0.7, 1.0 | 2.2 |
| Kill, 5,800 | 1.4, 11 | 4.2, 6.1 | under 0.1, 0.4 | 2.7 |

No query failed. The last row shows what is the product's: for the 2.5 s of the takeover, the reads through backups cost the survivors 0.8 of a core and storage 0.8 more, even at that light load.
At 70% this machine has less than that to spare. Clients that keep using the dead owner's copies, or heirs that serve sooner, would cut it; we built neither.

## 50,000 ranges at once

`verify mass-takeover` kills seven of ten servers, with 50,418 ranges, while eight threads spin on the 8 cores of a virtual machine. Every range had an owner again after 10.4 s, and in a second run after 14.8 s.
The 46 and 65 s in [a-thousand-servers.md](a-thousand-servers.md) came from killing three servers while 997 others were starting on those cores, and some 20 s of
that were the kills themselves. We did not repeat that setting. One waste is gone since: the leader used to install a guard again after a second even if its owner had reported it.
