# Which rollbacks can be noticed

Five marked tests of losses and wrong answers stood as assumptions. An assumption is fair only if no system could detect or refuse the case, so we went through them again. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `TwoHistoriesTest`: a young snapshot with memory | Partly fixed. The rest is a known issue |
| `ReplacedNodesTest`: replaced storage beside a cut-off cache server | A known issue |
| `AdmissionTest`: a clone at the same address | A known issue |
| `HistoryTest`: PostgreSQL goes back while the controllers are lost and every cache server restarts | An assumption |
| `SecondFoundingTest`: the whole cluster goes back to the end of its founding | An assumption |

## A young snapshot with memory

A replica that had stood still for 30 s, by either clock, left its group and came back under a new term. A younger snapshot went on in the old term, so two histories had the same points.

| Option | Verdict |
|---|---|
| **Also leave if the wall clock has gone a second further than the monotonic one** | Chosen. A pause moves both alike, so it costs nothing there. The marked test, in which only the wall clock jumps, now passes for all 40 seeds |
| Lower the 30 s | No limit is exact, since a snapshot can be younger than any. Each stall above it would take a replica out until its peers or the controllers let it in again, and stalls come when the machines are already short of CPU. Not measured |
| Draw a random number for each entry | A machine that goes back with its memory draws the same ones |
| Chain a hash of the entries into each point | Exact, and it would end the need for leaps. It changes the log, the witnesses' reports and their stored marks. Not built |

**Cost.** A wall clock that is stepped forward by over a second has that node's replicas join their groups again.

If the hypervisor sets both clocks forward alike, the snapshot still looks like a pause. `soItIsIfBothClocksWereSetForwardAlike` is marked.

## Replaced storage

A cache server that hears no controller keeps its ranges on storage's word, so that reads go on in an outage of the controllers. Old storage nodes that run on give that word for ever.
No message reaches that side, so it gets exactly the messages of such an outage, and cannot detect the difference. It could only refuse.

| Option | Verdict |
|---|---|
| End all answers some time after the last controller's word, and have `create` and `recover --without-missing` wait that long | It works. But with a short time, every longer outage of the controllers stops all reads, and with a long one, every founding waits as long. It does nothing if the old controllers run on too |
| Ask every group, and not only those of the server's ranges | A recovery's fence in any remaining group would then stop it. But so would one silent group during an outage of the controllers, and it does nothing after `create` |

We built neither: each makes an outage out of a fault that the cluster now rides out, to guard against nodes that the operator has declared gone. Since a refusal exists, the README lists the case.
If the old controllers run on as well, the old side is a whole, healthy cluster, and no rule there can refuse. That much stays an assumption.

## A clone at the same address

[Each side sees one plain restart](bugs/a-twin-and-a-rolled-back-disk.md#what-is-left). Counting a restarted voter only once the controllers have heard of it would end the loss, at the price of writes in their outage. The stale reads would stay, since the old side has a majority and needs nobody else.

## When every witness has gone back

Take two runs. In one, a write is acknowledged, and then every disk and memory that knew of it goes back to a moment before. In the other, all those machines only stop at that moment, and start again. Every node then has the same state in both, and gets the same messages, so it acts the same.
The second run is a power cut, after which the cluster must serve. So it serves in the first too. Refusing the first means refusing every start after a power cut until an operator vouches for the disks, and that word would be the assumption again.

That is `SecondFoundingTest`. In `HistoryTest` the controllers are lost as well, and `recover` does ask for that word: it says that later writes cannot be checked, and goes on only after a yes.
