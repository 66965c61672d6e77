# What became of the bugs of 0.4.1

The aim was to end every known wrong answer before any work on speed, by narrowing and deleting where we could. That aim is not quite met: [the README](../README.md#known-issues) lists what is left.
An independent test [ran the scripts of these bugs again](the-old-bugs-scripts-on-0.5.0.md).

## Wrong answers

| Bug | State |
|---|---|
| [Fronted reads stay with a former primary](bugs/fronted-reads-stay-with-a-former-primary.md) | Fixed. An address that moves to a running copy can still miss 2 s of commits, which is now [stated with the promises](../docs/promises.md#fronted-tables) |
| [A key with no rows has a value, a listing stops at 1,000, and a coroutine is true](the-obvious-check.md) | Fixed. Node's entry object is still always true |
| [A later column is left out, and two ids become one](bugs/fronted-values-that-misled.md) | Fixed. Columns must be named, and a later one is still left out until `front alter` |
| [An export shows a state that never was, and undoes revocations](an-export-of-one-instant.md) | Fixed |
| [A drill or a dump takes the writes](never-choose-a-primary.md) | Fixed |
| [A transaction loses its watch](transactions-only-read.md) | Deleted. Spring on Jedis or an old Lettuce hides the refusal |
| [A library skips the event triggers](bugs/supautils-skips-the-event-triggers.md) | Fixed, by keeping nothing in memory there |
| [A removed user is still admitted](a-withdrawal-that-is-confirmed.md) | Fixed, but for a linked server that the controllers do not list |
| [A killed client's late write](roll-calls.md) | Fixed. A distant writer now delays others of its key |
| [A client follows an empty cluster](bugs/a-client-follows-an-empty-cluster.md) | Fixed, with no clock. After a restore on PostgreSQL, clients need a restart |
| [A recovery mixes two copies](bugs/relabelled-histories-are-mixed.md) | Fixed |
| [A second founding](bugs/a-second-founding.md) | Fixed |
| `/health` advises `accept-loss` beside a standby that has every commit | Fixed. It names that standby first |
| [Clocks decide whether a mistaken cluster stops](bugs/a-mistaken-cluster-goes-on-beside-the-data.md) | Fixed, but for ids from before 0.5.0 and relabelled ones |
| [Old controllers answer after `recover`](bugs/old-controllers-answer-after-a-recovery.md) | Fixed. Hits now end about 10 s into an outage of all storage |

## Outages, and fronting under real use

| Bug | State |
|---|---|
| Ordinary changes to a standby stop the PostgreSQL store | Fixed. A promotion now needs `adopt` |
| A storage node hangs after a fatal error; Python freezes a gevent worker; repeated keys exhaust an import's heap | Fixed |
| Versions run out without controllers | Open |
| [A miss costs the database 31 times the `SELECT`](cheap-fronting.md) | Open, at 12 to 14 times by the same script. `front pause` no longer fails reads |
| A relay oversleeps, and 300 writers collapse; an unfronted column evicts its key; 500 names load an idle database | Fixed |
| A database refuses its log positions | Refused at the start, on a mock |

## A fix that stayed out at first

In commit 2bc9991b a controller promises no lease once storage has been silent for 9 s. In an independent test, a cut-off server's last hit came after 10.0 s, and the recovery ended after 22.9.
But every controller then asks storage, which moves the simulation's seeds: two tests of overload that are expected to fail passed by chance. The fault scenarios had not run with it on an idle machine either. It came in later, as c0f924d0.

## What the independent tests found

No mechanism got the 30 minutes of runs that we meant to give it before the last test run. The shorter runs still found faults in most:

| Mechanism | Found | Since |
|---|---|---|
| Fresh logins | Stale reads with no end beside a full successor, and for 1.9 s beside a distant one. Two outages | Fixed |
| Roll calls | A late grant on an absent key. Distant writers slowed all others. A dead client's queue stalled a loop for 0.6 s | Fixed, but for the delay of deletes and conditional writes |
| Exports | A null version brought a deleted grant back. A frozen server kept its snapshot for good | Fixed |
| The renaming script | It changed one string, and broke a scenario | Fixed |

The first whole test run also showed that roll calls made the queue after a stall last in 8 of 24 seeds. It is now 2 of 64, as without them.

Ten more minutes on 5b27c59a found nothing: no revocation of 3,901 was undone under faults, 62 exports under kills were each of one instant, and 35 runs of the scripts for fronting, listings and promotions held.

## Wrong guesses

We expected this work to leave less code than it found. The deletions in the gateway and in PostgreSQL's history were outweighed by exports, confirmed withdrawals, roll calls and fresh logins.
We also planned for all parts to be built side by side. The work on clusters' identity began last, and so came in later than the rest.
