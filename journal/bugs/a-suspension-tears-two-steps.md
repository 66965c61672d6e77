# A suspension tears two steps that were read side by side

Found by a new range of simulated seeds, in one seed of 120. It was in 0.4.1 too, and has nothing to do with the repeaters that those seeds were made for.

A snapshot began two steps at once. The second was answered, and then the client's machine was suspended for 1.4 s, which stops its monotonic clock. The first step noticed by the wall clock, forgot its times, confirmed its answers, and noted the clocks anew.
Only then did the snapshot take over the second step's answers, with their times from before the suspension. By the stopped clock they seemed to overlap with values that had been written meanwhile.

The first guess was a wrong age from a repeater, since two of the four answers were absences. A log of every recorded span showed ages that were right, and a reply that had taken 170 ms across a gap of 1.4 s.

A set that takes over another's answers now keeps whichever reading of the clocks shows the suspension. The next check then forgets all times, and every answer is confirmed.

Test: `SnapshotStoriesTest.aStepThatWasAnsweredBeforeASuspensionIsConfirmedThoughTheStepBesideItNoticedFirst`. Without the fix it sees the user in the group and the secret shared.
