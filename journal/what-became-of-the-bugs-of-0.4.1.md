# What became of the bugs of 0.4.1

The aim was to end every known wrong answer before any work on speed, by narrowing and deleting where we could. That aim is not met yet.

## Wrong answers

| Bug | State |
|---|---|
| [Fronted reads stay with a former primary](bugs/fronted-reads-stay-with-a-former-primary.md) | Fixed. An address that moves to a running copy can still miss 2 s of commits |
| [A key with no rows has a value, a listing stops at 1,000, and a coroutine is true](the-obvious-check.md) | Fixed. Node's entry object is still always true |
| [A later column is left out, and two ids become one](bugs/fronted-values-that-misled.md) | Fixed |
| [An export shows a state that never was, and undoes revocations](an-export-of-one-instant.md) | Fixed |
| [A drill or a dump takes the writes](never-choose-a-primary.md) | Fixed |
| [A transaction loses its watch](transactions-only-read.md) | Deleted. Spring on Jedis or an old Lettuce hides the refusal |
| [A library skips the event triggers](bugs/supautils-skips-the-event-triggers.md) | Fixed, by keeping nothing in memory there |
| [A removed user is still admitted](a-withdrawal-that-is-confirmed.md) | Fixed, but for linked servers |
| [A killed client's late write](roll-calls.md) | Fixed. A distant writer now delays others of its key |
| A client follows an empty cluster | Open. Commit 2ffa4ec8 has a fix |
| A recovery mixes two copies | Open. Commit 5db34284 has a fix |
| [A second founding](bugs/a-second-founding.md) | Open, with an attempt |
| Old controllers answer after `recover`, and clocks order clusters | Open, and not tried |

Versions that run out without controllers are open too.

## Two fixes that stayed out

Both are in the history, and not in the product, because no independent test had time to try them under faults. Commit 2ffa4ec8 stands on the other, and has a journal entry of its own.

A review by reading left these points for whoever takes them up:

- A recovery sees only the groups that have a leader. If the newer copy's group has none, `--without-missing` still goes on with the older copy.
- An empty tablet that has a guard, beside the real group that returns, would block a recovery until nodes are left out.
- A controller of 0.4.1 can send an order that the changed storage nodes cannot read, and cannot read the changed `restore`.
- No client follows a restore on PostgreSQL, and wall clocks still order clusters.

## What the independent tests found

No mechanism got the 30 minutes of runs that we meant to give it before the last test run. The shorter runs still found faults in most:

| Mechanism | Found | Since |
|---|---|---|
| Fresh logins | Stale reads with no end beside a full successor, and for 1.9 s beside a distant one. Two outages | The distant host is open. The others are fixed |
| Roll calls | A late grant on an absent key. Distant writers slowed all others. A dead client's queue stalled a loop for 0.6 s | Fixed, but for the delay of deletes and conditional writes |
| Exports | A null version brought a deleted grant back. A frozen server kept its snapshot for good | Fixed |
| The renaming script | It changed one string, and broke a scenario | Fixed |

The first whole test run also showed that roll calls made the queue after a stall last in 8 of 24 seeds. It is now 2 of 64, as without them.

Ten more minutes on 5b27c59a found nothing: no revocation of 3,901 was undone under faults, 62 exports under kills were each of one instant, and 35 runs of the scripts for fronting, listings and promotions held.

## Wrong guesses

We expected this work to leave less code than it found. The deletions in the gateway and in PostgreSQL's history were outweighed by exports, confirmed withdrawals, roll calls and fresh logins.
We also planned for all parts to be built side by side. The work on clusters' identity began last, and so none of it is in.
