# Testing 298e35fa, and the fixes after it

Status: a record. It follows [the first tests](testing-the-first-fixes-of-0.4.1.md). The testers were models that had not written the code. Most had three cores, so they judged safety and no tight limit of time.

## Tests of 298e35fa

| Part | What was recorded | New bugs |
|---|---|---|
| The core, on both stores, with TLS, and with fronted tables | 261,582 reads and 54,762 commits | 2, on PostgreSQL. One lost acknowledged writes after `accept-loss`, and one left a rollback unnoticed. Both are fixed |
| Clients, connectors and fronted tables | About 263,000 reads and 112,000 commits | 8. Four had one cause, and one of those was stale for good. Six are fixed. `REASSIGN OWNED` can still deadlock, and `front setup` still fails beside one kind of event trigger |
| The operator's tools | 194,023 reads and 116,910 writes | 3, of which two stopped the cluster falsely. All are fixed, as are a lead about `sudo` and one wrong advice |

No record had a stale read or a lost write. Every find came from a script that a tester had aimed after reading the code.

Seeds 700,001 to 701,500 and −700,700 to −700,001 of the simulation passed, a few commits after 298e35fa. So did the properties under the seeds 101 to 106. We stopped 1,000 seeds of `DiskDisastersTest` after 24 minutes, with no result.

## Tests of the fixes

| Fix | What its tester found | State |
|---|---|---|
| The chart's rollback | The script could retire every cache server, and Helm 3 took a second node away | [Fixed](bugs/a-rollback-of-the-chart-stops-every-cache-server.md). One harmless failure stays |
| A killed client's late write | Over a very slow link, writes with a short timeout are refused | Kept as the cost |
| Wide reads at the gateway | One prefix of 40,000 keys still times out at 40 ms, as in 0.4.0 | Open |
| Node's derived promises | Libraries that reset `process.emit` undid the fix | Fixed. Other forms stay open |
| Restricted writers of fronted tables | A lost commit was still shown, setup failed beside an audit of drops, and older routines stayed in use in silence | Fixed, but for a late `synchronous_commit = off` |
| A relay that is cut off | A second cluster took the database | Fixed |
| DDL under the usual search path | A lead: the database's owner could shadow our types | [Real, and fixed](bugs/a-database-owner-shadows-our-types.md) |
| Planted functions | Those with our own names still run | Open |
| Event triggers | A read-only commit waits for a dump, and `ALTER EVENT TRIGGER` can fail | Open. Both came with fixes of worse bugs |
| False stops for two histories | Nothing, in about 20 minutes on real processes. It tried no real rollback, which must stop the cluster | |
| A slow node under light load | With random keys it still keeps its lead, since one uneven second begins the count again | [Fixed since](bugs/a-slow-node-keeps-its-lead-under-light-load.md) |
| Files that root replaces | They lost their group | [Fixed](bugs/sudo-undoes-a-relabel.md) |
| Promotions on PostgreSQL | Stale reads behind a proxy's two ports, a real promotion taken for a trial, and a trial host that still won | Fixed. No tester has tried those fixes |

## What the fixes cost reads

The method is that of the first tests. The pair has all the fixes between its commits. The fronted miss, which 59d0413a changed, was not timed.

| Commit | Queries a second for each core | Write p99, ms |
|---|---|---|
| 298e35fa | 2,870; 2,900; 2,980 | 8.4; 7.9; 7.8 |
| cc1129d6 | 2,880; 3,000; 2,590 | 7.4; 8.1; 151 |

The output of most runs was cut off above the query p99. In the last run 2% of the queries waited about 150 ms for an owner, and a move's p99 was 279 ms. We did not trace that.

## A review of the changed tests

It found five that had become less strict. Four are restored: the seeds of `SteadyStateTest`, its search for a planted bug, a marked test of `RestrictedWritersTest`, and the epoch in a refused listing.
The fifth was [mended later](bugs/create-shuts-out-an-older-node.md): the simulation's links had admitted a peer of 0.3.

## Leads on storage that were followed

| Lead | Result |
|---|---|
| A paused cache server did not stop a recovered cluster | [Real, and fixed](bugs/a-recoverys-fence-hides-a-lost-write.md) |
| A trial host is taken if the primary restarts | [Real, and fixed but for the first seconds](bugs/a-trial-promotion-takes-the-cluster.md) |
| A stand-in takes the place of a real end | [Real in the simulation, and fixed](bugs/a-group-without-an-end.md) |
| A given-up database with higher tokens did not halt the controllers | No harm found. By our reading `Command.Refresh` goes past a token that a cache server remembers, after a look at the database in use, so that no version repeats. The given-up database is kept out by its admissions instead, and on real processes it was refused |
| `disown` alone did not resume a cluster | Not reproduced in two tries, since the false stop no longer came. By our reading that stop ended the recovery before it had begun to rebuild, so `recover` had to run again, as `/health` then says |
| Nobody had seen `KeylessGroups` fire | It did on real processes. The snapshot was taken as the plan got a new group, and that group's new node returned with no other replica |
| The tests of 89379f46 and 69290ef3 might pass without their fixes | They fail: `whatAnOperatorHasDisownedStopsNoLaterRecovery`, and two tests of `CompressedLinksTest` |

## Leads

[The last tests](testing-the-last-fixes-of-0.4.1.md) followed most of them up.

- Always comparing with `inserted()` in `probe()` may close the late `synchronous_commit = off`. [It did](bugs/a-late-asynchronous-commit-is-read.md).
- With storage 250 ms away, a flood committed 630 writes in 20 s after a5a79e3d, and 1,102 on 298e35fa. That was one run each, under unequal load. Since settled: in the simulation [the change commits as many or more](bugs/distant-storage-takes-few-writes.md#it-did-not-slow-floods).
- A drain of 1,387 tablets had not ended after 100 s. Since settled: a repeat on three busy cores ended after about 270 s, with every key. The group that retires hands its tablets over one at a time, and `drain` shows no progress meanwhile. A new cluster at a removed controller's address once could not be created.
- `TRUNCATE` of a detached partition that another role owns holds up fronted commits for 2.3 s. [Fixed since](bugs/truncate-of-a-detached-partition-holds-up-commits.md).
- A sole controller's early 200 did not recur in three restarts.
- The changed arguments for fronted tables had no Spin model. They now have `front-restricted` and `front-standby`.

We built a stop for a mistaken cluster that 0.4.0 created, and left it out. It would also have stopped clusters that 0.3 had restored or recovered.
