# Revoking a function of the guard failed fronted commits

Status: fixed before its release. Test: `withoutTheRightToReadTheUptimeLeasesAreGivenAndOutwaited` in `UnansweredWritersTest`.

An independent test took `EXECUTE` on every `SECURITY DEFINER` function from `PUBLIC`. No lease was given any more, and every commit failed while the cluster was down.

Before calling the guard, we checked the right to its schema, but not to the function. We now check both, for the uptime and for the standbys' position.
Without the uptime, a writer sleeps through the closing. The cost is one look at the catalog for each call.
