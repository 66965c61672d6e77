# A node beside its own copy could lose an acknowledged write

[testing-admission.md](../testing-admission.md) records that Spin loses a write if a twin runs while a second disk is rolled back. It kept no trace. We set out to fix that, and **could not reproduce it**.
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

## The loss with a second disk

If the third voter's disk is then rolled back, and it joins the side that is cut off, that side has a process for every name. It acknowledges without the controllers, to a cache server that they do not hear.
`AdmissionTest` now shows that. Even without the rollback, that side confirms reads and guards, so its cache server serves old values for as long as the cut lasts.

To those four processes it is exactly one restart during an outage of the controllers, in which reads and writes are promised to go on. We had stopped there, and overlooked that the *other* side can refuse.
It forms only because the copy is let in while a voter is missing. And a copy that runs beside its original nearly always has another address.

| Option | Why, or why not |
|---|---|
| A voter that has restarted counts only once the controllers have heard of it | It breaks the promise that writes go on, after any restart in their outage, and leaves the stale reads |
| The controllers tell the two lives apart | They do, by the promised term. But they are the ones that the old side does not hear |
| Notice a copy by its inodes | A cloned disk has the same ones |
| **A disk at a new address counts only once every voter has answered** | Chosen. Some member of every majority then knows of the new life |

The roster keeps the address at which the disk was last a full member, so a second start at the new one changes nothing. No stored format changed.
In Spin, `TWIN ELSEWHERE NO_WITNESSES` holds (1.2 million states), and loses a write if the moved disk counts. So such a twin is safe with no witness at all.

## Cost

A node that changes its address while another voter of three is down stays out, and so does the group, until that voter is back. If it is gone for good, an empty folder under its name will do. Health says so.

## What is left

A copy that has its original's address too, in a network that is cut from the original's. To each side that is one plain restart, beside a dead voter on one side and dead controllers on the other.
Both are promised to go on, and no message passes between them, so no rule can refuse either. `AdmissionTest.aCopyAtTheSameAddressAndASecondDiskThatGoesBackLoseNothing` is expected to fail.

## When the cut heals

We read the code for what can still be done afterwards, and changed none.

| Part | What happens | Can it be fixed? |
|---|---|---|
| Old values and acknowledgements during the cut | As above | No: no message passes between the sides |
| Answers after it | The witnesses refuse the old side's term, and its leader's health says that it waits for newer data (`IdentityTest.aWokenTwinAndTheThirdVoterAreRefusedByTheWitness`, whose twin passes for one at the same address). An old process that hears of the later boot leaves, and says that it was replaced | They stop already |
| Writes that the old side acknowledged, which takes the second disk's rollback too | They are undone like any fork. The replica logs that it had applied entries that the group gave up, and keeps no copy | Both sides have acknowledged writes of the same keys, under conditions that each broke for the other, so no rule can join them. A copy could be kept, but a replica cannot tell this from a fork that nobody acted on, and nothing could read it back into the group |

So unlike a cluster that was created by mistake, this one does not go on answering wrongly, but its lost writes cannot be brought back.
