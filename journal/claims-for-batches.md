# Batches: claims in arrival order

## The problem

A catalog built on single-key writes was wrong although every key was fresh. "Create table" and "drop the schema if it is
empty" both succeeded in 200 of 200 races, and during a rename 5.6% of reads saw both names. It needed several checks and
writes to take effect at one instant, with checks on keys that are not written, and on keys that do not exist yet.

## Who decides

One tag has one owner, one guard and one tablet. So storage could decide the checks, or the owner could. We kept C7:
the owner decides, and storage gets only "write these keys at this version, if this token is the guard". Both stores stay
ignorant of conditions, a resend needs no second verdict, and a failed check on cached keys costs no trip to storage. The fence
makes it safe: a batch lands only if nobody else has owned the tag since it was checked.

That leaves the owner's own writes, which had a queue for each key. These options were weighed on paper, and only the last built:

| Option | Verdict |
|---|---|
| One queue for each tag | A catalog would commit one write for each sync of a disk |
| Lock keys one by one, in sorted order | No deadlock, but a prefix is not a key, and a half-locked batch blocks others while it waits |
| Check, and retry if anything changed before sending | A wide batch starves under narrow writes, and a checked key can still change while the batch is at storage |
| Claim everything in one step, and wait only for earlier claims | Chosen |

A tag's requests already meet on one loop, so arrival order is free. Checked keys are shared, since every "create
table" checks the same schema: 16 writers that did so committed about 2,000 batches a second at 8 ms each. A single put is a
batch of one, and the queue for each key is gone.

## What "unchanged" means

| Option | Verdict |
|---|---|
| A stamp from the owner, checked against its recent writes | Cheap, but after a move or a listing by a backup it can only guess, and a guessed conflict is a false answer |
| The count and the highest version | Writes to different keys commit out of the order of their versions, so a create can hide behind a delete |
| A counter for each prefix in storage | Storage does not know what users will treat as a prefix |
| The count and a sum of hashes of keys and versions | Chosen |

It needs no state, so any later owner can check it, and "empty" is the count 0. The price is that the owner lists the prefix
again while writes under it wait. For 60,000 keys that took 14 to 64 ms from memory and 188 ms just after a move, on a busy
machine. A write may wait a second, so the limit is 65,536 keys.

A check of one page of a longer listing would look like a check of the prefix, and pass when a key is added further on.
So the client accepts only a listing that it has followed from start to end.

## What we got wrong

- Checks first read uncached keys through fills, as the single-key code did. For 1,024 large values that is gigabytes read to
  learn 8 KB of versions. We saw it on rereading, not in a test. Several keys now cost one request for versions.
- The example's race of "leave the group, then grant" found nothing even in a catalog that we had stripped of its snapshot:
  0 in 1,629 reads, because two commits never fitted between two steps. With the reader stalled for up to 20 ms it found 4 in 138.
  The other three races found 94 in 100, 91 in 100 and 224 in 660 in the stripped catalog. In the real one all four find none.
