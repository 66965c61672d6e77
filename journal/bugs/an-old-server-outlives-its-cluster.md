# An old server outlived its cluster

## How it showed

[which-cluster-is-this.md](../which-cluster-is-this.md) recorded it. After a cluster is created anew, an old cache server that is cut off serves old values until its lease runs out.
Servers that follow the new cluster waited for that, but new processes could not know to. The simulation shows it once the other servers are restarted.

## Cause

A new cluster granted ranges as soon as it had storage.

## Fix

A controller founds a cluster only after it has led for a lease term and the 600 ms of L10. The old controllers had lost their majority by then, since the new ones have their addresses.

Waiting the longest possible term would add 12 s to every first start. We wait the configured one, and at first left it to the operator to stop the old servers if the new term was shorter.

## A shorter term

That was still a wrong answer: with new cache servers and a term cut from 6 s to 2 s, the simulation finds two owners of a key in most of the seeds that start with 6 s.

| Option | Why not |
|---|---|
| Every founding waits 12.6 s | Every first start, of a demo too, pays for a setting that few use |
| A flag that says that the addresses are new | Whoever forgets the old server also passes the flag |
| The old term is kept where the successor finds it | Every disk is gone |

So the two meanings of the term were parted. The controllers still wait `lease-term` before they take a server's ranges, but promise it only 2 s, and beyond that its hits rest on storage's word (L10).
No server then outlasts any founding. The followers' own wait had no case left, and is gone.

Writing the model showed a second gap. A controller that has led for long, waiting for storage, founded at once when it found some, though the old storage may have extended a lease until just before.
It now waits 600 ms from finding it.

A cluster whose controllers are of an earlier release still promises its whole term. That is why the founding waits the configured term and not 2 s.

## Tests

`DiskDisastersTest.aClusterThatIsCreatedAnewOutwaitsAnOldServerThatIsCutOff`, with planted bugs that take the wait out and that promise the longest term.
`LeaseTest.aLongTermKeepsTheRangesOfASilentServerButNotItsHits`. `founding.pml` has a planted bug for each of the three rules.

The planted bug that takes the wait out had been caught by seeds with a 6 s term. With 2 s promised it needed a rare seed, and a full test run found none in 600.
The story spent a second of the old lease on stopping storage. It now stops storage first, which leaves the real code a second less of slack.

## Cost

A first start takes up to 2.6 s longer with the default term, less what storage needs to form meanwhile.
With a `lease-term` above 2 s, a server that hears neither the controllers nor storage stops its hits after 2.3 s, where it went on for the term.
