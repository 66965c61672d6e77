# A slow storage node kept its lead under light load

Found by a review of the code. A node took 900 ms for each write while its peers took 5 ms, and led on for good, since only peers with 200 writes a second counted as quicker.

A second under lighter load now counts a fortieth, so the lead moves after two minutes. A second in which the node is quick starts the count again.

Test: `PlannersTest.aNodeThatStaysSlowUnderLightLoadGivesUpItsGroup`. We did not run it on real processes.

An independent test then showed that the rule for light load needs an even one. With random keys, one second in which the peers get fewer writes began the count again, and so did one with no write.

Such a second now leaves the count as it is, unless the node's own load is heavy, which explains its slowness. So the lead moves after 120 seconds in which its peers did as much far quicker, however many that show nothing lie between them.
The cost: a lightly loaded group whose writes are always slow, such as very large ones, has its lead moved more readily. Tests: `aNodeThatStaysSlowUnderUnevenLoadGivesUpItsGroup`, `aSlowNodeGivesUpItsGroupThoughSomeSecondsHaveNoWrite` and `aSlowNodeKeepsItsGroupIfNowAndThen`.
