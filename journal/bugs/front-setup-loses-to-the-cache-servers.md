# A repeated `front setup` failed with a lock timeout

Status: fixed. Test: `setupNeedsNoSecondTryBesideACacheServer` in `AdministrationTest`.

An independent test found it beside an idle cluster. With three servers, we saw four of five runs fail after 10 s.

We had blamed the relay's sleep, but the database's log showed requests for leases and for the seat too. Each held one of our objects and waited for another that `DROP SCHEMA` had. Setup gave way after 400 ms and they after 500 ms, and its next try began at once.

Setup now first drops the objects that the servers take first. It waits 600 ms, so that they give way, and pauses between its tries. Eight runs of eight then took 2.5 to 2.7 s.

Another independent test found that the upgrade from 0.4.0 failed beside reads. A read takes the list of names and then its tables, and setup did the opposite. It now takes that list first (`setupNeedsNoSecondTryBesideARead` in `UpgradeTest`).

These early drops broke setup beside an event trigger that logs dropped objects to a fronted table, as a third test found: its writes queued triggers on a table that setup then could not drop. Setup now lets them queue nothing.

With those early locks and drops taken out, `setupNeedsNoSecondTryBesideARead` and all three cases of `setupNeedsNoSecondTryBesideACacheServer` end in a deadlock.
