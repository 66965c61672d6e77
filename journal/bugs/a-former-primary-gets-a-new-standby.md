# A former primary with a new standby gave stale reads

Found by an independent test, on 0.4.0 too. A review of the code found the other rows of the table.

**How it showed.** After a promotion, the former primary ran on with `synchronous_standby_names = '*'`, and got a new standby. A cache server that was cut off from the controllers served a revoked grant 49 times in 25 s, with a health of 200.

**Cause.** H7 took evidence about some standby for evidence about the one that the controllers might use.

| What passed for proof | Fix | Test in `PromotionsTest` |
|---|---|---|
| As many standbys confirmed a commit as the address names | Each named host is always asked | `norOnceItHasANewStandby` |
| Two names both led to the primary, as two proxies do. H6 counts the second as a standby | Standbys are counted by their start times | `evenIfTheAddressNamesOnlyThePrimary` |
| Behind one name, a new standby confirmed. This does harm only after `accept-loss` | The leader notes the processes that send the log, as rows of slot -4. A commit counts only if no other is there | The same, and `anUnnamedStandbyThatHasRestartedCountsOnceTheLeaderHasSeenIt` |
| A proxy's read-only name came to lead to the new standby. An independent test of the first fix found this | The rows of slot -4 count behind several names too | `orIfItsSecondNameComesToLeadToTheNewStandby` |
| A named host was a standby, but of the promoted one | It must be of the same system, and on no later timeline | `aNamedHostThatFollowsAPromotedOneStopsSuchAServer` |
| With several names, a server read on after its ranges were taken over. The database could then move to other hosts with no regard to it | It reads only while a guard names it, as behind one name | `soDoesTheLossOfItsLastGuardThoughEveryHostIsNamed` |

`model/promotion.pml` has the first as `BUG_ANY_STANDBY_PROVES`, and the last as `BUG_FENCED_SERVER_READS`. The simulation's database takes the proof as given, so it is unchanged.

**Wrong guess.** That always asking would stop reads while a named host is down. It did so already: the commit waited for that host, unless a standby with no name stood in for it, which is this bug.

**Cost.** It falls only on a server that hears no controller. Each of its reads from the database asks every host. It stops if a named standby takes no login, if all names lead to the primary, if a standby reconnects where commits wait for one, or if it owns no range.

## Left: `accept-loss` beside a former primary that runs on

One rule would end that too: a server without the controllers' term takes nothing from a database. We did not adopt it, since every outage of the controllers would then stop all reads, which are promised to go on.
No rule keeps both promises. Cut one server and the primary off from all else. In one run the rest is dead, and the server must answer. In the other a backup was started there and accepted, and it must not. It sees the same in both.
The controllers cannot wait for it either, since they see the same when it has died with the primary. [An earlier entry](former-primary-serves-a-cut-off-server.md#a-second-look-at-accept-loss) has the options.
