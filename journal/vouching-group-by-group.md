# Vouching and renewing group by group

**Shipped in part.** This entry describes the tree of 03daedd8, which was never released. Vouching and renewing by group ship, and so does the shorter patience after a restart.

Evidence: `witness.pml` with `GROUPS`, `SilentGroupTest`, `DiskDisastersTest`, and runs on one shared machine, whose times are noisy.

## The problem

A new leader of the controllers acted only after every storage group had named its highest token, and resigned after 5 s. A lease that storage
renewed needed every group too. So we killed two of six storage nodes and restarted the leading controller: writes to *healthy* groups still failed
76 s later, and 15 leaders had resigned. With all controllers down, one storage election lapsed every lease. With 100 groups, some group is often electing.

The wait had a reason. Controllers that were restored from a copy have forgotten owners, and a guard above their last token is the only trace of one.
That guard may be in the silent group.

## Options for the controllers

| Option | Why, or why not |
|---|---|
| Hear a majority of the groups | A forgotten move leaves its token in one group. Writing each token to a majority would cost 50 commits a move. |
| A marker token from each leader in every group, and nothing else | It shows a forgotten election. It does not show a move that was forgotten within one leader's term. |
| Make a rollback harmless: outwait the longest lease, and let servers check their guards | It needs a replicated note all the same, adds 12 s, and a rollback might never be noticed. |
| **Commit the silent positions as in doubt, each with the last token as its limit (I7)** | The old argument was about one position all along, so it still holds for each. We chose this, with markers in every group. |

The doubts must be replicated. The leader that acts skips 65,000 tokens, so its successor would find the forgotten guard *below* its last token.
No token above the limit may go in there either, not even a fresh one for the known owner, since that would erase the trace.

## Options for the cache server

| Option | Why, or why not |
|---|---|
| A deadline for each group | A lookup and a comparison in every hit, and a read lease for each group. |
| End the tenures of a silent group | Every storage election would drop entries, and no tenure can begin without a controller. |
| **One deadline, and suspend what it does not cover (L12)** | A hit already asks for its slice's tenure, and a suspended slice has none. No message changed. We chose this. |

A round of questions waits for a group until 150 ms before the lease would lapse. After that, rounds close without it until it has answered again.
A renewal from a leader with doubts revives a lapsed lease with everything suspended, and storage then resumes it group by group.

## What we got wrong first

- **Groups name one token for all their tablets.** A doubted tablet that moves in beside newer tokens would halt sound controllers.
  So in that one case each tablet is asked by itself. Spin finds the false halt without this.
- **A new floor is above the limit too** (G6). The doubts remember the floors issued since they began. A tablet that has lost every token
  has lost the trace as well, as it always had.
- **Storage's word covers only what was asked about.** A tenure that was waiting for a term when the lease was revived must be suspended too.
- **Any renewal from a fully vouched leader resumed everything.** But a reply can be held up until the lease has been expired and some ranges taken over,
  while storage's word on an unfenced group keeps the lease valid. Only a term that is still running resumes anything. We found this by reading:
  the model's renewals are one step, so a story in `SilentGroupTest` covers it.
- **Each round that closed without a group called it silent again.** A group that came back with 130 ms, beside others with 80, was then never waited for.
  Only a round that did wait for it may say so.
- **The first model caught none of five planted bugs.** Its one range straddled both groups, so each forgotten grant also showed in the group that
  answered. Ranges must be able to split for a trace to hide.
- **A straddling range would have stayed out whole** after its owner died. We first cut it at the bounds of the doubt, as it was freed.
  But the same happens with no election. So the leader now splits any range that waits for an owner or a fence, at the bounds of a group that has missed two looks.

The largest search, with tablets that move, a restore and a further election, has 19 million states. The ten new planted bugs are all caught.
After the change, the run above had no failed write to a healthy group, and no leader resigned.

We also ran 240 keys with a writer and a checking reader each, on six storage nodes, three of whose six groups lost their majority. The 130 keys of the other groups
never waited more than 0.4 s for a write while all controllers restarted, nor more than 2.9 s when a cache server was then killed. No read of 630,000 was stale.
With no controller running, the loss of a storage leader lapsed all three leases of the last release, and none now. In one run on an overloaded machine,
leases lapsed on both releases at other moments; a quieter run had no lapse.

## A restart with one zone silent

We stopped one of three zones with SIGSTOP, killed the other two, restarted those, and timed a write to each of 100 keys.
There were 3 controllers, 6 storage nodes and 3 cache servers.

| Step | Seconds, with only the changes above |
|---|---|
| JVMs start | 1.6 |
| The controllers are admitted and elect | 5.3 |
| Placement does the same, after them | 4.1 |
| The silent witnesses are given up (G11) | 6.4 |
| Storage's replicas are admitted and elect | 3.4 |
| The dead zone's lease, and its fence | 7.0 |
| In all | 27.8 |

We had blamed the leaders that resign, but a hand-over takes 0.1 s. The time went to admission: each of its looks waited a full second for the silent
voter, about four times in each of three groups in turn. A peer that did not answer last time now gets 100 ms. Those times only decide what is tried next (G9).

The 6 s of patience with an unheard lease now run from the controller's start, since a live server greets every controller meanwhile. A full term from the vouching
stays (L3). So do 2 s on top, in which the original of copied controllers finds the marker and halts. That saves 2 s.

With both, the same restart took 19.1 and 17.9 s. The last release took 33.2 and 42.0 s, at up to twice the load on the machine. We left the witnesses' 6 s alone: they are how long a server that alone remembers a write has to be heard.

## What is left

- A marker guards one position in each group. A range that holds one cannot fall back under its own token (M6), and hands over its entries as hints (L9),
  until its next token. That was one range, and is now one for each group.
- With no controller, a group that takes over about 290 ms while others are quick stays suspended. The whole lease used to hold up to about 440 ms.
- A leader that alone cannot reach one group does not resign, and that group's ranges get no new owners meanwhile.
