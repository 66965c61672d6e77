# Putting admission where a search can reach it

## The problem

The simulation had passed 100,000 seeds at `b9f948d`, in 6.4 hours of CPU time. Then ordinary operator actions lost acknowledged
writes: a replaced node that woke, a rollback in place, a wiped founder, a leader that removed itself. All were in admission and
membership, which the simulation replaces by a stand-in. JRaft has its own threads and timers, so it cannot run on one seed's clock.

So there are two tools. A Spin model searches the rules exhaustively, and a test runs the real layer in real time.

## The real layer

**Stories, not a random walk.** A loss takes five or six steps in order, and a real election takes a second. `TurmoilTest`, which
draws one fault at a time and lets the group recover, had never shown one. Each `Story` fixes the order and draws the rest: who plays which part,
whether a node is cut off, paused or dead, how old the backup is. The random `TURMOIL` story passed on the old code too.

**Every answer is a prefix.** The machine's state is the list of all writes, and an answer is its length and digest. That makes
linearizability two comparisons, with no search. We check what clients saw, not what replicas applied: after a rollback a group may
rightly drop entries that nobody was told of.

**A volume snapshot in a test.** Hard links keep the old inodes alive, and a rollback writes the old bytes back into them. A twin
cannot have its original's inodes on one file system; no rule looks at inodes any more.

On the code of `3da36f2`, with six seeds each:

| Story | Seeds that failed |
|---|---|
| A replaced node wakes | 4 |
| A rollback in place | 6 |
| A founder returns wiped or old | 6 |
| A leader removes itself from two voters | 6 |
| Twins | 2 |

On the new code it found a deadlock, in 1 run of 8. A twin and the third voter had committed one entry that nobody acknowledged.
That voter stopped, and could discard its copy only once a majority committed without it, which needed its answer. A forked replica now
rebuilds its machine and goes on answering.

**What the planted bugs taught about the test.**

- A perfect witness would hide the loss of most other rules. Three stories therefore blind it.
- That was too much for a group founded alone, as seed 21 of the long form showed: nothing but a witness can tell its wiped founder
  from a first start. Such groups keep their witness.
- Our first story for late acknowledgements held the follower's replies. With the check for forks taken out, ten seeds still passed,
  probably because the replies always arrived before the others had gone on. Holding the leader's *answers* catches it.
- Twins must be idle and apart for the second to be let in, so without the witnesses' promise it once took 51 s of seeds to fail. Late
  answers guard that rule instead.

A paused process here has blocked loops, but JRaft's timers run on. `verify operators` uses SIGSTOP.

## The model

`admission.pml` has three names and four processes. A request and its reply are one step, but votes and acknowledgements pile up one
by one, and still count after their sender has forgotten them. The first form needed 3.6 million states for one wipe. Dropping a ghost
variable, clearing what is no longer read, bounding writes and using one symmetry made that 300,000.

It was written against the design, before the code, and changed it twice:

| Counterexample | Found after | Cure |
|---|---|---|
| A founder is rolled back to when it was alone, while the group is idle, and serves. Later the other two hear its term, elect in the next, and the witnesses accept that | 540,000 states | A replica that meets a leap which it did not answer applies again |
| A twin is let in on one side of a cut. An ordinary restart on the other side claims a higher term, which the twin's side then borrows | 260,000 states | The same |
| The lone founder *answers* the others' claim, so it trusts the leap, and then elects itself under its old voters | 2.4 million states | A claim carries the longest log heard as a floor |

For the first we had proposed telling the witnesses of each change of members. That held in the model, but did nothing for the second.
For the third, a floor at the claimant's own log was not enough, since the claimant may be empty.

The last rule's search has 22 million states, and a twin with a restart 33 million, so `model/check` runs only their neighbours and the planted bugs.
It looks for planted bugs depth first unless it is to print them: one took 119 s breadth first, and 15 s that way.

**Still open.** A twin that runs while a second disk of three is rolled back loses a write, even with perfect witnesses. The model
has no joint configurations, no five voters and one witness that never forgets; only the real test has the first two. It takes a claimant's
look at its peers and the witnesses' answer as one step.

## A leader's word was not enough

A node that starts on an empty folder by mistake must not show its boot unless the group can go on without its real disk. It took the leader's word for that, and the leader counted any peer
that it had heard within 1.5 s. So if the third voter had just died, the mistake displaced the real disk, and the group waited for the third voter. Nothing was lost, but an outage grew.
A test on real sockets failed that way in 2 of about 25 runs on busy machines. We first blamed a health report that came before the disk's mark, which was a fault too, but not this one.
Now the leader commits an entry before the boot is shown, and `AdmissionTest` has the case in simulated time.
