# Storage vouches for the controllers

## The problem

Controllers that were restored from a copy issued tokens a second time, and storage took the new writes for resends.
Wiped ones could never use their storage again. Raft cannot help when every disk goes back together.

## Options

1. Keep the controllers' log positions in storage, as storage's are kept by the controllers. Each lease decision would need
   a second commit, on both stores.
2. Make every new leader wait a lease term before it grants. Each ordinary change of leaders would stall moves for 6 s.
3. **Compare tokens after the election.** Storage already has the highest one, so this costs one read.

A forgotten grant whose token is not yet in storage escapes that comparison: its holder could install it afterwards and serve
beside the next owner. So a tenure now begins to serve one commit later, when its fence is recorded. Clients learn of the
move from that same commit. `witness.pml` gives a stale hit without this rule, and holds with it (8.2 million states; 35 million
with four grants).

[a-move-in-one-commit.md](a-move-in-one-commit.md) later merged that commit with the grant's.

## What went wrong on the way

- Renewals need the check as well, or a restored leader revives a lease that had been ended. But then a change of leaders
  during an outage of storage would end all hits. A lease that has never lapsed cannot have been ended by anybody, so an
  unchecked leader may renew just those.
- A tablet that had lost its floor did not answer for its highest token, and waited for a floor from the leader, which
  waited for it. The simulation found this deadlock in its first seed. Such a tablet now answers "none", so controllers
  that are restored while every floor is lost go unnoticed.
- To make each takeover visible in storage, we first gave one range a fresh token. That holds an owner's writes, and a test
  that expects owners to notice nothing of a takeover failed. The token now guards a single position.
- The first `recover` on real processes never finished. The rule "make no groups unless storage is new" had switched off
  the whole planner, which also adopts the groups that storage has.

## Why recovery is a command

Its steps could run by themselves. But empty controllers beside used storage may also be a new cluster that was given a wrong
address or database, whose real controllers still run. Only an operator knows. The fence comes before the wait so that such
controllers halt, if they can see storage. On a local cluster the command took 16 s on either store, of which the wait is 13.5.
