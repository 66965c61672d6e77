# With the controllers lost too, a group that had one disk left never came back

Found by a model that tested the operator's procedures, on the manual's own layout: two of three machines lost their disks, and the third had every write.

## Cause

An empty node opens a replica only when placement says so. An emptied plan adopts a group only from its leader, and the survivor cannot lead without its two voters.
So step 2 of "Lost disks" had nobody to count, and `recover` waited for ever.

## Fix

While it rebuilds the directory, placement asks each replica of a leaderless group whom its log names, and has those nodes open a replica. It goes by names, since a replica without its `ledger` knows no addresses.
A list that is out of date costs a blank replica, which is deleted later. Adding the voters to each report would have broken a rolling upgrade.

`LostDisksStoriesTest.votersThatLostTheirDisksWithTheControllersAreToldToOpenTheirReplicas` shows it.
