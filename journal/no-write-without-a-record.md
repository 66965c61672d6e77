# On PostgreSQL, no write without the controllers' record

## The problem

A disk that is rolled back looks like a restart. Only a second record tells them apart, and the controllers keep it (H8).
But a server that had waited 500 ms for that record went on without it. If it then died and the disk went back, an acknowledged write was gone unnoticed.
[The earlier entry](bugs/write-lost-with-its-cache-server.md) proves that one of three must give: writes without controllers, a restart without an operator, or noticing. It gave up noticing, and a test was marked as expected to fail.

## What we chose

Writes without controllers give. Promise 4 needs their majority for any takeover already, and a refusal is visible while a lost revocation is not.
Only the controllers' word now lets an answer go. The two timers in `MarkRecorder` decide how soon a call fails, and nothing else.

| Question | Options | Chosen |
|---|---|---|
| What becomes of a new write in an outage? | Commit it and leave it unknown, or refuse it | Refuse it. An unrecorded commit makes its key unreadable, so all written keys would go dark |
| Where? | In the store, or in the cache | In the cache: on arrival, and among the last checks before the write is sent. In the store, each refused write would first drop its key's entry and recall its leases |
| When? | When the term ends (up to 1.8 s), or on the first sign | When the session closes, a record is 250 ms late, or the term ends. Each write of that span costs a key |
| What of a wait that is 250 ms late? | Fail it, or keep it | Keep it for 2 s. Otherwise controllers that commit in 300 ms would never complete a write |
| Serve the old value of a key whose write waits? | | No. The controllers may have recorded it and told another server, which may have shown it |
| Let a listing rest on its own rows only? | It would need every tombstone of the tag | Not built. A listing from storage rests on all commits, so it fails if any is unrecorded |

A move no longer falls back on this store, since that takes an install. The range is read from storage meanwhile.

## Wrong guess: that H6 could go

H6 refuses a promoted or reloaded copy while a silent server's ranges are not fenced. Its stated reason, the writes that only that server knows of, is gone.
We took it out of `model/promotion.pml`. With every host named the model still holds (`NO_H6`). With one name in the address it does not:
a server that is cut off with the former primary renews its lease there and serves hits, while the copy takes writes (`ONE_NAME BUG_SILENT_LEASE_TRUSTED`).
H6 is all that stops that copy. Servers of 0.3.2 need it too, during an upgrade (`OLD_SERVER`). So it stays, and its message now gives that reason.

Exempting every named standby would spare an operator's word after an asynchronous fail-over beside a dead server. It is safe only once no 0.3.2 server can be running, so it was not built.

## What the first real run found

`verify controller-outage` reads keys that nobody writes. In two runs, 17 of 9,460 and 364 of 11,829 such reads failed. We first blamed the crowded machine, which explains most of the second figure.
But `StalledMisses` took the endless failures on a waiting key for silence of storage, and turned all other misses away. One read is let through at each tick to end a stall, and it was nearly always of the waiting key.
Such a failure now counts as an answer. `DatabaseOutageTest.theReadersOfSuchKeysCostNoOtherKeyItsMiss` fails without that. With one waiting key it passed either way, since the backup took over.

The probe of `StorageWatch` is a commit too. It would have reported each server as cut off from storage, and had its ranges moved as the controllers returned.

At first the store refused writes too. `verify stalled-write` then failed now and then: an owner that woke from its pause inside the store's call found its term over, and the write never met the guard.
That was safe, but the guard is what promise 3 rests on, and the scenario must see it work. The store now sends every write that it is handed.

## The simulation

`DatabaseDisasters` runs the real controllers, cache servers, gates and clients on a database whose log can be cut short. Its oracle knows each version that a client was told, and fails the seed if a call gets through to a copy without it.
Faults at random moments seldom meet the few milliseconds that matter, so half of the rounds cut the power in the instant in which a client hears of a write.
1,500 seeds found nothing. Five planted bugs are caught. A record that counts for another instance is left to `HistoryTest` and the model: a wait ends after 2 s, long before a rollback can be admitted without its server.

## The scenario and the audit

Both required that no write fails without controllers. On PostgreSQL they now require that none is acknowledged. The scenario also requires that none is left unknown after the first second,
and that no read of an unwritten key fails. It adds an outage with no write in flight, in which the former limits hold for reads: none fails, and the share of hits stays within a tenth.
With writes in flight, each server must keep a quarter of its hits a second, which catches one whose cache is off. We first guessed a half. The first run passed with 57% and 50%, and showed why that is no limit:
even with no write in flight a server kept only 68%, since refused writes recall no leases and are not read back.

## Cost

A key that is written at the moment of an outage is unreadable until it ends, and a much-written key nearly always is. The scenario writes eight keys ten times a second each, and a fifth of its reads go to them.
About half of its keys read then failed, since a query fails whole, and their retries brought the servers' share of hits from 87% to 20%. With no write in flight it was 100%.
