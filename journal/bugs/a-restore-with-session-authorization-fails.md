# A restore with `--use-set-session-authorization` fails

Status: fixed. Test: `aDumpThatSetsTheSessionAuthorizationLoads` in `RestoresTest`.

An independent test restored a fronted database with that option, which makes each object as its owner. The trigger on the fronting role's view `next_opening` needs a function of the guard, whose schema that role may not use at that point of the restore.
Release 0.4.0 fails too, at another object.

`hand_over()`, which each restore runs before it makes triggers, now grants the use of that schema. Setup has always granted it to everybody.
