# A restore with `--use-set-session-authorization` fails

Status: open. Test: `aDumpThatSetsTheSessionAuthorizationLoads` in `RestoresTest`, which is expected to fail.

An independent test restored a fronted database with that option, which makes each object as its owner. The trigger on the fronting role's view `next_opening` needs a function of the guard, whose schema that role may not use at that point of the restore.
Release 0.4.0 fails too, at another object. We have not tried a fix.
