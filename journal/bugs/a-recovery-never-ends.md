# A recovery never ended if some positions had no group

**Outdated in part.** [No loss counts as certain](recover-takes-a-guess-for-a-certain-loss.md) any more.

Found by a model that reviewed storage, for a group that lost all three disks, and by one that tested the tools, for a group that lost a tablet's arrival.

## How it showed

After step 3 of "Lost disks", `recover` waited for ever, with every node healthy. The controllers were empty by then, so the keys that had survived were out too.

## Cause

A recovery needs the highest token of every position, and nothing made a tablet for a gap.

## Fix

`recover` lists the positions that nobody owns, and asks. `Adopt` then starts them empty, 2^32 generations above any known, or takes back a tablet that was handed over and never arrived.
The group that is left with nothing is ended. The rest can then be read and backed up.

The hard part is that emptied controllers cannot tell a lost group from one whose nodes are down. `--yes` must not turn a slow boot into lost keys.

| Evidence | What `recover` does |
|---|---|
| The sender's forward names a group that answers, and lacks the tablet | Asks |
| A group is blank on three nodes, and every known node reports | Asks |
| Anything else, or a group with files and no leader | Exits with 3 after 25 s, unless given `--without-missing` |

We first took "has applied nothing" for blank. But a small replica that has never flushed looks like that until it has a leader, and so did one that cannot open its files.
Blank now means term 0, and a replica that is down reports no term.

An operator's word names the positions, and holds for one term of placement's leader. After `--without-missing` a thousand group ids are skipped, so that disks which return cannot pass for a new group.
Every group that had no say is ended. We first let such a group return and cede, which goes wrong if its copy of a tablet is of a later generation than the old copy that went on.

## Options

[writing-off-a-group.md](../writing-off-a-group.md) describes filling lost tablets from a backup while the rest works on. It is the better procedure, but a feature, and it does not help once the controllers are gone.

## Tests

`LostDisksStoriesTest`: a lost arrival, a hand-over that is taken back, nodes that are only down, and given-up groups that return.

## What is left

- One group that is blank while another is wholly down and unknown, in a cluster that has grown past `initial-storage`, passes for certain loss. The question names the share of keys, which would be too large. This [has since been fixed](recover-takes-a-guess-for-a-certain-loss.md).
