# A cluster that gives up writes takes a new id

## The problem

Step 3 of "Lost disks" makes the cluster forget how far its groups had come. If the lost disks turn up later, their terms may be above the new history's, and two of them undo every write since.
Release 0.3.2 [took terms from the wall clock](bug-a-history-that-was-given-up-outvotes-its-successor.md). That fails if the clock is behind, and a test showed it. Nothing that is left knows the lost terms, so no choice of a term can be exact.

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

`Boot.termAt` is gone. Terms of 19 digits stay valid, since a claim leaps from the highest term that it knows.

## Tests

`LostDisksIT` follows the manual on real processes, revokes a grant, and puts two lost disks back. With the new id not written, the key reads `granted` again.
The stories of `AdmissionTest` in which the witnesses forgot rested on the clock. Three remain for step 2, where the witnesses remember. The others went, since such disks now never reach admission.

## Cost, and what is left

Step 3 has one more command for each machine. Backups need a new folder. An earlier copy of a folder no longer catches up by itself after step 3, and must be emptied.

An operator who empties the controllers over rolled-back or lost disks and skips `relabel` has less protection than a right clock gave. The cluster cannot notice: nothing in it remembers the lost writes. So "Lost controllers" now sends that case to step 3.

We looked at whether this also lets clients follow [a new cluster whose clocks are behind](bug-a-successor-with-slow-clocks-is-not-followed.md). It does not. There the ids differ already, and the question is whether the other cluster is a successor or a stranger.
Empty nodes do not know whom they replace. That stays an outage which a restart ends.
