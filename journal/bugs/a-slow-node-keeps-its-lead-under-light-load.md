# A slow storage node kept its lead under light load

Found by a review of the code. A node took 900 ms for each write while its peers took 5 ms, and led on for good, since only peers with 200 writes a second counted as quicker.

A second under lighter load now counts a fortieth, so the lead moves after two minutes. A second in which the node is quick, or has no write, starts the count again.

Test: `PlannersTest.soDoesOneThatStaysSlowUnderLightLoad`. We did not run it on real processes.

An independent test then showed that the rule for light load needs an even one. With random keys, one second in which the peers get fewer writes begins the count again. That stays open, in `PlannersTest.alsoIfThatLoadIsUneven`.
