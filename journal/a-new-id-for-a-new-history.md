# A cluster that gives up writes takes a new id

**Outdated in part.** A rollback without `relabel` now rests on [each log's ancestry](a-log-knows-its-ancestry.md), and not on the wall clock.

## The problem

Step 3 of "Lost disks" makes the cluster forget how far its groups had come. If the lost disks turn up later, their terms may be above the new history's, and two of them undo every write since.
Release 0.3.2 [took terms from the wall clock](bugs/a-history-that-was-given-up-outvotes-its-successor.md). That fails if the clock is behind, and a test showed it. Nothing that is left knows the lost terms, so no choice of a term can be exact.

## Options

| Option | Why, or why not |
|---|---|
| Keep the clock | A clock decides whether an answer is right |
| Count an epoch up at each recovery | Two recoveries from one copy get the same epoch. `given-up.pml` has that as a planted bug |
| Let every `recover` on empty controllers draw a new id | It cannot be forgotten. But a plain loss of controllers would then shut out every storage node that was down, and end each chain of backups. Nodes would change their ids while they run, and a crash halfway would leave two clusters |
| Let a replica store that it was found behind, until it gets a new id | It ties forgetting to the new id, but only for a replica that met a witness first. With the controllers lost too, none does |
| **An operator writes a random id into the folders that are kept** | Chosen. Histories need no order if they are different clusters, and every handshake checks the id already. No message or format changes |

`rangefence relabel` does it on stopped nodes. It checks every folder before it changes one, and refuses the id that the folders have.
If a machine is missed, or gets an id of its own, the controllers name both ids and recover nothing.

## Deleting the clock's term was a mistake

We first deleted `Boot.termAt`, since step 3 no longer needs it, and noted that an operator who skips `relabel` would be less protected. A model that tested the change showed worse on real processes.
It put every machine back to one snapshot. The cluster simply worked, so nothing asked for any command. 24 grants were revoked, two storage nodes then started on disks of the abandoned time, and all 24 read as granted. Release 0.3.2 refused those disks.

Such a rollback is outside the promises, but the writes made after it were safe before. So the term is back. It can only keep a disk out, and no procedure rests on it.

An exact cure for that case exists, and was not built. Witnesses ask whether a log *reaches* the acknowledged position. They could ask whether it *contains* it, since terms leap at random and so name their history.
Each replica would have to keep its terms' first indexes past snapshots and report them, which changes a stored format and the admission protocol.

## Tests

`LostDisksIT` follows the manual on real processes, revokes a grant, and puts two lost disks back. With no term from the clock and the new id not written, the key read `granted` again. With the id, it passed without that term too.
`given-up.pml` shows the id without any clock, and the clock in a rollback without an id.

## Cost, and what is left

Step 3 has one more command for each machine. Backups need a new folder. An earlier copy of a folder no longer catches up by itself after step 3, and must be emptied.

A cluster that goes back as a whole and is not relabelled still depends on the clock if its abandoned disks return. It cannot notice the rollback, so the manual sends that case to step 3.

We looked at whether this also lets clients follow [a new cluster whose clocks are behind](bugs/a-successor-with-slow-clocks-is-not-followed.md). It does not. There the ids differ already, and the question is whether the other cluster is a successor or a stranger.
Empty nodes do not know whom they replace. That stays an outage which a restart ends.
