# A storage leader that is cut off from the controllers stops its group's writes

Found by an independent test. One storage node was down, and another was cut from the controller that led placement. Nearly all writes failed, although the third node reached everybody.

With a voter missing, a write is acknowledged only once the controllers have its position. The leader retried that on its own dead link for ever.

| Option | Verdict |
|---|---|
| The leader hands over | It cannot tell its cut link from controllers that are down. The lead would then go to and fro, and disturb the reads that still work |
| Its followers ask for it too | Chosen, as `MarkRelay`. The controllers judge a mark by its term, whoever brings it |

The first write waits half a second, and later ones one more hop. A follower that runs 0.4.0 does not help.

Test: `WitnessStoriesTest.aLeaderThatAloneIsCutOffFromTheControllersPutsWritesOnRecordThroughAFollower`.
