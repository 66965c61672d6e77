# A link that had become slow got no small write through

An independent test of [an earlier fix](a-slow-refusal-stretches-a-late-write.md) found it. With 800 ms each way on a link that had been fast, 60 of 60 writes were refused, while every read was answered.

## Cause

An attempt's deadline is 1.5 s and the link's round trip. That round trip was the fastest reply that the link had ever given, so it never rose. Until the earlier fix, a slow refusal had made up for that.

## Fix

`RoundTrip` takes the fastest reply of the last three rounds. A round begins with the reply to a call that left during the round before it. All the replies that one pause delays thus make one round, and a single fast reply ends the allowance.
A refusal is followed by a ping, which supplies that fast reply if only the write was held up.

On a new link, the time that it took to open stands in for the earlier rounds. Before, one pause during a link's first ping stretched its first write.

| Option | Verdict |
|---|---|
| Stretch after two or three slow refusals | It is the old bug again, for an owner that holds up so many attempts |
| The last few pings | A busy link is pinged mostly when it has gone quiet, so pauses that are minutes apart would add up |
| The fastest reply of the last few seconds | After an idle time, the only replies are those that the pause delayed |

## Cost

The first write after a link has slowed takes up to four round trips, and is refused if it lacks the time.
A server that answers nothing fast for three round trips in a row counts as a slow link, whatever the reason, until its next fast reply.

## Tests

`RoundTripTest`, and three stories in `WriteStoriesTest`: a slow link, that link once it is fast again, and a killed client after one, two and five slow refusals.

The story that had been marked as expected to fail still failed with the fix. It held back only writes, and let the pings between them pass at once. That is the old bug's story, told several times, and no client can pass both. It now slows everything on the link.

This fix let [a write outlive its client once the link had healed](a-healed-link-stretches-a-late-write.md).
