# Checking an upgrade

Status: the scenario ships since 0.4.0, and starts from 780bd9c6. It was first built in the tree of 03daedd8, which was never released, and "What it found" is of that tree, from 7c8a25b4.

## The problem

The last upgrade stopped every node and every application at once. A file of formats shows that a message has changed, but not whether an old node still understands it, or still keeps its promises beside a new one.

## Running the old release

We use the old release only through its command, as an operator would. Its nodes start by its own script, and its clients are its own `verify record`, on the same keys as the new clients.
The other way was to load the old client's jars into the new process behind a proxy of the interface. That gives one exact history, but it breaks whenever a type is renamed, and would test an arrangement that nobody runs.

The old recorder runs for a fixed time, so on a slow machine another is started before it ends. The order within each role comes from the seed, so that different seeds put different releases in the lead.

## Our wrong guess

We first gave the histories to the checker for separate machines. It checks once for each history, and can place a foreign operation only between two reads that tie the clocks together.
Old recorders that never overlapped had no ties, so each one's operations were concurrent with all of the other's. The check of five histories took 28 GB, and we stopped it after five minutes.

On one machine the clocks differ only by a constant. So the tightest ties bound it for the whole run, and one check of one merged history is enough. The old clients' operations are widened by that bound.
A read of theirs that is stale by less than that could pass, so the scenario prints the bound, and fails above 20 ms.

The widening also raised a false alarm. A write of just under a second looked slow, so the check of promise 4 waited for a retry that its client had seen no reason to send, and found an "outage" of 46 s.
Outages are now timed on operations of their true length.

## What it found

The old leader can hand over in the middle of a move, with the move's token in storage and not yet issued. The new controllers took storage for newer than themselves and rebuilt:
every lease lapsed for 14 s, and about 4,000 writes were refused. That happened in one of three runs on an idle machine.

Such a token may also be that of a move that was served and then forgotten, so it cannot simply be skipped. The old release asked every cache server, and we did not want that mechanism back for one upgrade.
But forgetting needs a voter that restarts on an old disk. A controller that followed a working leader until under a second ago has left no time for that, so it now skips the token. Any other still rebuilds.
Seeds 1 to 3 then passed on eight cores, with no failed write.

On a machine with three to seven times more runnable threads than cores, the scenario fails even before the first node is upgraded, because the old cluster itself starves. It then needed its eight cores, and [now has sixteen](bugs/the-fault-proxy-starves-new-connections.md#sixteen-cores-for-upgrade).

## The data of every release

Until 0.5.0, CI had only pieces: some files of 0.1.0, its PostgreSQL dump, and two fronted schemas. It opened no whole cluster from before the last release, no old backup, and nothing that 0.4.1 had fronted. That step was tested by dropping one function from today's schema.

| Option | Verdict |
|---|---|
| Build each release in CI | About two minutes each, for ever more releases, and each needs its own dependencies to stay available |
| Keep what each release wrote (chosen) | 0.3 to 0.4 MB each. The ports are fixed, since controllers are known by their addresses |

`tools/keep-release` has a release import, overwrite, delete, split, move, back up and front, and then kills its nodes. Ten values of 16 MiB force a storage snapshot. The controllers are not made to take one, so a unit test reads their old formats.
`EarlierReleasesIT` compares every key, value and version with the old release's own export. It found no bug in the product: its only failure was that dumps of 0.1.0 and 0.2.0 must be loaded in one transaction, as the manual says.
It takes about eight minutes on four busy cores. It loads PostgreSQL from a dump, since a data folder would tie it to one major version.

We feared that the files would age, since a backup is overdue after 26 hours. With the nodes' clocks 400 days back on storage nodes, and 400 days ahead on PostgreSQL, the files of 0.4.1 opened and took writes. Release 0.4.1 then opened them again, as it must before `finish-upgrade`.

A starved `verify upgrade` once stopped halfway, and reported 4,364 stale reads. The scenario had added the old clients' history only at its end, so the checker knew none of their writes. It now adds it in any case.
That seed then ran three more times. Twice other work shared its fourteen cores: every answer was right, but reads failed, a lease ran out, and a key was out for 54 and 39 s. On those cores alone it passed with no failed operation, and so did one run on PostgreSQL.
