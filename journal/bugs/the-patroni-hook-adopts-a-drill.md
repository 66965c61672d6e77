# The manual's Patroni hook adopted a drill host, and gave up on the controllers

Both were found by an independent test of 0.5.0, with Patroni 3.0.2.

| How it showed | Cause | Fix |
|---|---|---|
| Patroni was paused, a standby promoted for a drill, and Patroni restarted there. The hook adopted that host, which took an acknowledged write. Patroni later demoted it | A callback's role is what PostgreSQL runs as, not who leads | The hook asks this member's `/leader` before each try |
| `adopt --timeout 5m` exited within 3 s if the controllers were down, as after a power cut. Patroni calls a hook once, so the cluster stayed down | The timeout began only after the first node had answered | It covers the search for the controllers too |

The hook tries for 10 s at a time, and asks again in between. One long wait could adopt a member that had lost the lock meanwhile.
It also waits for the lock, rather than ask once: `on_start` can run before Patroni has renewed it.
In Patroni's source we found that a paused member which cannot read the lock answers `/leader` with yes for any primary. `/config` fails in that state, so the hook asks both. We did not run that case.

**Tests.** `PatroniIT` runs the manual's hook under three real members. `OwnClusterIT.adoptWaitsForControllersThatAreDown` shows the wait.
The script that showed the second bug calls the hook with no Patroni, so [it now has a stand-in](../scripts/adopt-does-not-wait-for-controllers.patch) for the leader's API. It still fails on 0.5.0.
