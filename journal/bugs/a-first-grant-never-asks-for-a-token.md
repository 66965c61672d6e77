# After lost guards, a first grant never asks for a token

Found by a model that recorded clients' requests under faults. After storage had lost its guards, a read and a write with `ifVersion` of the absence got `Conflict` again and again, on keys that nobody had written:
for 3 s with 1,024 ranges, and for 41 s with 50,000. `ifAbsent()` took about a second at most.

Without a guard, an absence's stamp has the floor's token, which is above the owner's. So every bound that the owner gives fails [the check](a-first-grant-undoes-a-delete.md).
The write never went to storage and never asked for a version, the two places where [a range skips the line](../recovering-lost-guards.md) for a fresh token. It had to wait for the owner's slow search.

A stamp whose token is above the owner's now counts as a fenced write does: the owner reports its guard as refused, asks for a token at once, and holds the write. The check is then made again.

| Option | Verdict |
|---|---|
| Let the check pass, and leave it to storage to refuse the write | A guard that goes in meanwhile would let an unchecked write through |
| Ask for the token, but report the conflict at once | A caller that tries three times in a row would still give up |
| **Ask, and hold the write** | Chosen. No check is weaker, and nothing new is sent |

One conflict remains, as after any new token: the guard has risen above the bound, and tombstones below it may be gone. The next read cures it.
While no token can be had, such a write is refused as unavailable, like every other write of the range.

Test: `LostGuardStoriesTest`.
