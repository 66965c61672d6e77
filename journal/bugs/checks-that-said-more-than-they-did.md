# The outage checker and the surge checked less than they said

Found by a model's review of the release.

`Outage` blamed a fault only for failures that began within 12 s of it. A key that is seldom used could fail 20 s after a fault, stay out until 45 s, and pass. A fault is now blamed for the promise's own 30 s.
`CheckersTest.aKeyThatIsSeldomUsedGetsNoMoreTime` fails without that.

`verify surplus --episode surge` printed its outcomes and judged none, since a pause of the machine leaves writes with a timeout of 300 ms unknown. It now requires each to be done or refused, like the other episodes.

## Left

`SnapshotsIT` and Raft's `PlantedBugsTest` still need a race to happen in real time, within 30 s and ten tries. Neither has failed in a run on record.
A held link cannot replace the first: after 140 ms the client reads through a backup, and the race is gone. [A later test](tests-that-failed-now-and-then.md#holding-the-order) holds the link to the backup too.
