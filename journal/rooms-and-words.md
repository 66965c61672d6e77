# The cache's rooms, and one meaning for each word

A review of 0.4.1 found that `cache/keys` had 57 files, and that 17 of its classes reached everything through `Shard`. So none could be read without the rest.
`HeldRange` had a stage and seven flags, which three classes set directly. *Position*, *mark*, *claim* and *backup* each had two to six meanings.

## The packages

We first only moved the files, with a tool on the compiler's tree that made public just what another package uses. Then each class got what it uses.

| Option | Verdict |
|---|---|
| Keep `Shard`, and make it public | The first step. The packages were then only folders, since each used `Shard` and `Shard` used each |
| An interface of `Shard` for each package | Shorter constructors, but still a locator, and a call through an interface for each use |
| Constructor arguments everywhere | Chosen for the classes that exist once for each loop |
| The same for those that are made for each key or write | `ClaimedWrite` would copy eleven references for each write. They take one record, `Parts` |

We had planned six packages, and expected writes to stand above listings. But a listing takes a claim and a commit tells the listings, so the two formed a cycle. The claims became a seventh package.
Three other cycles ended in small interfaces, each declared by the lower package: `KeySetLoader.Bequest`, `DeputyReads.HintKeeper` and `FrontedKeys.Memory`.
The cost is about 500 more lines, mostly imports, fields and constructors. `Hints` has ten arguments and `Listings` twelve, which shows what the locator hid.

## A held range

We first meant to fold the flags into the stage. That fails for the guard: any thread may learn that storage has refused it, so one field would need a compare-and-set in each step. The controllers' word on the fence can also come in any stage.
So the table has the 13 steps that the server itself takes, each with the one stage that allows it, and news is outside it. The fields are private.

## The words

| Word | Stays for | The others became |
|---|---|---|
| position | A key's hash | *point*, in a log |
| mark | What a write puts on its key | A group's *point*, a database's commit *level*, a load's *banner*, a leader's *stake*, the *reservation key* |
| claim | A write's place in line | A range's *deed*, a replica's *bid*, placement's `Inventory`, `ReservedPorts` |
| backup | A copy of the data | An owner's *deputy* |

A script did it, by word and by file, and was meant to leave string literals alone. It was wrong about ten times. The compiler caught most of those, and reading the changed comments caught the rest, such as "Points the handshake as done".
Three slipped through: values that lie "in deputies", a model's comment that named a switch which its code lacked, and a test's string that named a field of a report, which broke two scenarios.
We then compared every string literal before and after, and found no other.

## How we know that nothing changed

The simulation gives each seed a digest of the times of all its events. We ran 800 seeds, of all five kinds, before the first of these commits and after the last. All passed, and all 800 digests were equal.

The cost is the same too. We ran `bench catalog --objects 50000 --rate 10000 --warm-up 20s --duration 25s --seed 1` on an idle machine, before and after in turn, with no wrong answer or error:

| | Before | After |
|---|---|---|
| Queries a second for each core | 4,709; 4,135; 4,216 | 4,087; 4,246; 4,386 |
| Query p99, ms | 4.8; 4.6; 4.5 | 8.8; 4.1; 3.8 |

In the first run after, the machine waited 107 s for its host's cores, against 2 to 17 s in the others. Three runs of this spread could not show a change of under a tenth.

## The names of tests

About 240 names went on from the test before them, as in "nor does one that...", so a report of one failure said nothing. Each now has its own subject, and the journal cites the new names.
We kept those whose "it" is the class under test.
