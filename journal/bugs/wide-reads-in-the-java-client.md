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

## Other reads stood behind all of a snapshot's steps

Each step joined the line for its server at once. A line for each caller would cost every read something. Instead a snapshot now has at most 8,192 steps reading ahead, and the next begins when the oldest has its answers.

We timed 60,000 steps beside a thread that reads one key, with two servers, and took that thread's longest read during each snapshot.

| Servers | Before | After |
|---|---|---|
| Stopped for 30 ms in every 32, values of 3 KB, 14 snapshots | 1.6 to 2.5 s | 0.4 to 0.8 s |
| Not held up, values of 3 KB, 20 snapshots | 0.16 to 0.59 s | 0.06 to 0.41 s |
| Not held up, absent keys, 28 snapshots | Up to 0.37 s | Up to 0.46 s |

So it helps where the line is what others wait for, and not where the client's own CPU is.
Cost: a snapshot takes at least a round trip for each 8,192 steps. On the held-up servers it took about 2.9 s, where it had taken 2.5 s.
It is also proven in more parts, each of which reads all earlier keys again if they are of a fronted table that is out of memory. We did not time that.
One step with as many keys is still one read, and so is the first step of a rerun. Tests: `WideReadsTest.aSmallReadDoesNotWaitForMostOfAHugeSnapshot`, and the marked test after it.

## `close()` after `drain()` waited for itself

`LinkedCache.drain()` completed on the embedded server's loop, and a `close()` in its callback waited 5 s for that loop. It now completes on a thread of its own. Test: `LinkedDrainIT`. With the fix taken out again, it fails with the name of the server's loop.

## `names()` gave different keys one name

Bytes that are not UTF-8 all became U+FFFD, so a check could take one group for another. `names()` now throws, as the Node client does. Python keeps such bytes as surrogate escapes, which are distinct.
Those would not help in Java, where encoding turns them all into question marks. Test: `ListingTest`.
