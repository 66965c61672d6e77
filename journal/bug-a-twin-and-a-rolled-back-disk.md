# A node beside its own copy could lose an acknowledged write

[testing-admission.md](testing-admission.md) records that Spin loses a write if a twin runs while a second disk is rolled back. It kept no trace. We set out to fix that, and **could not reproduce it**.
We did find, by reading, a loss that needs only the twin, and fixed that.

## What we searched

All with `TWIN SECOND_ROLLBACK`. None found an error, and none was complete.

| Search | States |
|---|---|
| Two starts | 49 million |
| Only those two starts, with the first copy of the disk | over 80 million |
| The same with two elections, by bit state | 67 million |
| Three starts and two elections, by bit state | 62 million |

By hand we get no further. For both twins to count in terms that the witnesses accept, some voter must talk to the old one without knowing of the new one. A rollback makes a voter forget, but it
learns again from whoever admits it, and if only the old twin admits it, its claim has the witnesses refuse the other side.

## What the model leaves out: witnesses that are dropped

Its witness is always heard. A real one is dropped after 6 s of silence, and has then made no promise.

1. A leader, the old twin and a cache server are cut off. The new twin and the third voter claim a later term, and go on.
2. The cut heals. The leader has a write that its third voter lacks, so it asks placement to keep its mark, every 10 ms.
3. Placement kept it, without a look at the promise that it had recorded itself. The cache server's next report, which brings the promise, may be 50 ms away. It accepts the acknowledgement, and the write is lost.

Placement now refuses a mark from below the promised term, and the leader answers that the write is in doubt. So a write is acknowledged only if it is on every voter, or if the controllers have checked the promise.
`WitnessStoriesTest.aLeaderThatWasCutOffWithItsCacheServerGetsNoMarkKeptAfterThePromise` shows it. It costs nothing: a witness that is heard refused such an answer already.

## What is left

If the third voter's disk is then rolled back, and it joins the side that is cut off, that side has a process for every name. It acknowledges without the controllers, to a cache server that they do not hear.
To those four processes this is exactly one restart during an outage of the controllers, in which writes are promised to go on. No rule can refuse the one and serve the other, so it stays an assumption in promises.md.
