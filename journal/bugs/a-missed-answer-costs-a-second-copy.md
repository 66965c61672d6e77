# One missed answer could cost a replica a second copy

A replica that was rebuilt under heavy writes [was copied twice](../a-slow-storage-node.md#a-replica-that-was-copied-twice) in one run of nine. We did not reproduce that run, so this cause comes from reading the code.

The log is kept for a peer that gossip shows to be behind. Gossip forgot a peer at its first missing answer or lost connection. Just after a copy the leader has no answered append to go by either, and a follower never has. One tick was then enough for a cut.

A peer that was a whole round behind now counts as behind for 10 s after its last answer. The cost: if it has died, the log is kept that much longer.

Test: `GossipTest.aPeerThatIsBehindStillLacksTheEntryWhileOneAnswerIsMissing`.
