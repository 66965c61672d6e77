# Open bugs of storage, and their tests

Reviews of the code found these. Each test is expected to fail. We weighed the fixes, and built none.

| Bug | Why it is open | Test |
|---|---|---|
| Controllers that go back to just after `create`, beside empty storage, found the cluster again ([fixed since](a-second-founding.md)) | Every disk is then as after a crash at that moment, which must recover unaided. Storage would have to keep the id before the controllers commit it, on both stores | `SecondFoundingTest` |
| A snapshot with memory that is under 30 s old | It looks like a pause. A new term after every pause would cost an election each time | `TwoHistoriesTest.theLaterHistoryIsKeptIfTheSnapshotHeldMemoryAndWasOnlySecondsOld` |
| A cluster created by mistake, under clocks that were set back ([fixed since](a-mistaken-cluster-goes-on-beside-the-data.md)) | Without the order, a mistaken cluster's node would also stop the real one | `PredecessorStoriesTest` |
| Replaced controllers or storage nodes run on beside a cut-off cache server ([fixed since](old-controllers-answer-after-a-recovery.md) for controllers) | No message reaches that side, so it acts as in an outage of storage, or of the controllers. Hits would have to end in every such outage. If both kinds of node run on, even that would not help | `ReplacedNodesTest` |
| JRaft's parser takes quadratic memory for a repeated part ([fixed since](jrafts-parser-takes-quadratic-memory.md)) | The generated code is inside JRaft's jar | `ProtobufTest` |
