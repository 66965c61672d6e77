# Where a guard lives, and what it means to lose one

## The problem

A guard is only worth something if a write cannot slip between the check and the change, and if a
guard never falls. Three events threaten that: a tablet splits, a tablet moves, and a replica's state
is rebuilt from a snapshot. The published design that this project starts from keeps guards in
memory, where all three lose them.

## What we chose

Guards are part of the replicated state, in the same RocksDB batch as the records of the same log
entry. The check runs when the entry is applied. We considered also checking at the leader before
proposing, to spare fenced writes the log. We dropped it: it would be a second copy of G4, for an
event that is rare, and it cannot answer a resend of a write that was applied.

The order of the checks matters:

1. Is the record at exactly this version? Then the answer is "applied", even if the guard has risen
   since. An owner that lost a reply just before a move would otherwise report an unknown outcome for
   a write that storage can still vouch for.
2. Does the token equal the guard?
3. Is the version above the record's?

A refusal says which of two things it proves. "Fenced" and "guards lost" mean that no attempt can
ever land, which is what lets the owner unmark the key (C4). A token *above* the guard proves only
that this attempt failed, since its install may still be on its way.

## A version is kept apart from its value

G5 makes every write read the record's version, on all three replicas. With version and value in one
row, that is a 20 KB read from disk for each write to a cold key. So each record has a small head row
and a value row. Confirming hints during a hand-over (L9), measuring a tablet for a split and answering
"not found" then touch heads only. The price is a second look-up for a read that finds a value, and
that both must come from one view. Putting small values in the head would remove the second look-up;
we have not built it, because storage reads are a cache's slow path already.

## One replica cannot lose its guards and go on

G6 says that the reset is a log entry, so that replicas agree. That works when all replicas lose
their guards at one point of the log. A single replica that restarts without them has no way to apply
the entries that come before any reset: it would refuse writes that its peers accepted, and the
records would differ. So this case is not G6 at all, but a damaged disk (G9). The header counts the
tablets, a replica with fewer rows than that does not open, and it fetches a copy from its peers.

## A floor must be asked for after the loss

A floor from the controller is at least every token issued *until it was asked for*. If its log entry
is delayed past a second loss, tokens installed in between are above it, and a late install of one
of them would be taken. So the entry carries the index that the leader had applied when it asked, and
is refused if a floor was lost after that. A tablet that arrives from another group without a floor
counts as such a loss.

## Tombstones

A tombstone stops a late copy of an older write by the same owner. Once the guard is above its token,
the guard does that. A range that never changes tokens keeps its tombstones, at most one for each of
the 16 million writes that a token allows. Tombstones are not collected while a tablet is being copied,
or the copy could keep a value whose delete it never hears of.
