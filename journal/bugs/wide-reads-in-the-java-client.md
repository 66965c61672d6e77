# Wide reads in the Java client

Independent tests found these, and a review of the code found the last.

## Leased copies ignored `readMemoryBytes`

Values were counted on the loop, which a read of leased copies never reaches. With compression, one `getAll` filled the application's heap.
`Query.tryLocally` now checks after each copy, so a read passes the limit by at most one value before it is `TOO_LARGE`. Such reads count one by one, and not together, since each ends on its caller's thread.

## Steps took turns, and froze the loop

Steps that began together read together, but were proven one after another. With one key being written, each of 600 steps took a round trip of its own. Each also reviewed the whole set, so 60,000 steps held the loop until the snapshot timed out.

When a step's turn comes, the steps that began with it, and later ones that have their answers, now join the set, and one query proves them. The proof itself is unchanged: each answer keeps its own span.
Steps before one whose read has failed keep their answers.

The first attempt waited for all open steps. `SnapshotStoriesTest` showed that a walk beside another then took five round trips for four levels.
Taking only the steps whose answers have arrived was another design. By reasoning, answers that arrive one by one would still cost a review each.
A waiting step then ended only with the slowest of its group, which [has been mended](a-step-waits-for-a-later-one.md). Steps that each begin after the last has ended are still proven one by one.

On real processes the 600 steps now take one further round trip. The 60,000 take 0.3 to 2.8 s, and still hold up other reads for 0.1 to 0.9 s. Tests: `WideReadsTest`.

## `close()` after `drain()` waited for itself

`LinkedCache.drain()` completed on the embedded server's loop, and a `close()` in its callback waited 5 s for that loop. It now completes on a thread of its own. Test: `LinkedDrainIT`. With the fix taken out again, it fails with the name of the server's loop.

## `names()` gave different keys one name

Bytes that are not UTF-8 all became U+FFFD, so a check could take one group for another. `names()` now throws, as the Node client does. Python keeps such bytes as surrogate escapes, which are distinct.
Those would not help in Java, where encoding turns them all into question marks. Test: `ListingTest`.
