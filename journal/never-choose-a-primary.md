# Never choose a primary

## The problem

With PostgreSQL as the store and several hosts in its address, the cluster went on with any named primary that lacked nothing. On real processes, a standby was promoted for a drill, and the primary restarted just then.
A revocation was acknowledged on the drill's host alone, with every `/health` at 200. A dump on a spare host did the same, 20 s after it was loaded.

We had [patched this twice](bugs/a-trial-promotion-takes-the-cluster.md) with guesses: a commit that leaves a drill behind within 4 or 14 s, and arithmetic on standbys to tell whether a stalled primary had been succeeded.
A drill and a fail-over look the same from outside, so no guess could be complete. Only the operator knows.

A second family of guesses let a cache server read without the controllers. It had to prove that no standby was promoted, and a successor had to wait for any server that might be doing so, unless a record showed that every commit had waited for every standby.
That record was withdrawn by a standby's reboot, and unusable after a restart of the promoted host. Both stopped the cluster at `accept-loss` with nothing lost. After a restore elsewhere, the proof was simply wrong.

## Where the operator's word lives

| Option | Verdict |
|---|---|
| In the leader's memory, like a consent to a loss | Lost at an election, and a recovery has none |
| The adopted host in the controllers' log | A new command and format, and lost controllers forget it just when they must pick a host |
| Wait only when the lineage changes | A copy of the files that starts without a promotion has the same lineage. An independent test had once got past us that way |
| **A row on the adopted host, which hashes its name in the address with its lineage** | Chosen. Every copy carries a row that does not fit it. It survives any controller, repeats are harmless, and nothing on the wire or on disk changes but one request |

An unadopted primary counts as unreachable, and not as refused. So a drill beside a restarting primary keeps the cache, and the judge of histories needed no new state.
Adoption and `accept-loss` stay apart: a hook may run the first, and only a person should run the second.

## Reads without the controllers

| Option | Verdict |
|---|---|
| Mend the record for reboots and restarts | Two more rules, and the stale read after a restore elsewhere stays |
| **Take no answer from the database outside the controllers' term** | Chosen. One condition in `Gate`. A successor waits for nobody whose lease has ended |

**The price is real.** Reads used to go on while the controllers had no majority. They now fail after about 2 s. Writes already did.
The tests that promised those reads now require the opposite: `controller-outage`, `DatabaseOutageTest` and the audit. One test of hits beside unrecorded writes, and one of misses beside them, went with the promise.

A cache server of 0.4.1 would still go on alone, while a new leader no longer waits for it. So the routine that gave it its proof now refuses.
One that has already found a lone host with no standby does not ask again, which is why the upgrade has a step for restores.

## Results

| | Before | After |
|---|---|---|
| A drill, or a dump, while the primary restarts | The revocation is only on the other host | It is on the primary |
| A fail-over with a dead cache server, after the standby's reboot | `accept-loss` | Served 7 s after `adopt` began |
| The same, with a restart of the promoted host | `accept-loss` | Served 2 s after that restart |
| Patroni 3.0.2 with `synchronous_mode`: two switchovers and a crash | Not run | Served after 4, 4 and 22 s, of which 20 are Patroni's `ttl`. `adopt` took 1.3 to 1.4 s |

These are single runs on a busy machine. The two scripts for fail-overs gained one line, which runs `adopt` after the promotion, and expect what they did.
Patroni ran its callbacks with the manual's test of the role. The callback left its arguments for the test, which ran the command as another user.

Shipped code shrank by about 450 lines, where we had hoped for 850. The comparison of hosts in a recovery stayed whole: with the controllers' mark gone, it is the only thing that notices lost commits.
So a recovery still waits for a former primary that has one commit more than its successor, since nothing shows that nobody was told of it.

`model/promotion.pml` has 4,054 states, and catches eight planted bugs, among them a note without the host and one without the lineage.

## Wrong guesses

- We thought that "unreachable" was all that an unadopted host needed. `PostgresIT` then reloaded a dump in place. While it loaded, the database was refused as incomplete, and that stale refusal hid the advice to adopt. A refusal now gives way to that advice, which also says if commits are missing.
- `accept-loss` would have answered "the database lacks nothing" while a host awaited its adoption. It now exits with 3 and the advice.
- Once a lease had lapsed, a read failed with "the key's range is not being served just now". It now names the controllers.
- With empty controllers and an unadopted host, `recover` ran out of time without asking for the adoption. It now asks, and goes on by itself afterwards.
- `controller-outage` then left 1 of 94 refused writes unknown. It ended at its deadline, and the client resends until then, so we take its last attempt to have been under way. Failing reads add load, which may have made that likelier.
  A refused write is no longer resent in the last tenth of its time, or 100 ms at most. `DatabaseOutageTest` holds that case, and fails without the change.
  That was too little: on a host that stole 20% of the CPU, 1 write of 125 was unknown again, at the end of its 2 s. It is now the last fifth, or 400 ms at most. A refusal may therefore come that much before the timeout.

## What an independent test found

By reading: the audit's check of late reads could pass with none, and now cannot. An adoption that is refused for missing commits stays on its host, which the manual now says.
