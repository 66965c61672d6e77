# A repeater that could not reach storage held its readers for seconds

An independent test of 0.5.0 found it, with 64 clients on one key that was rewritten ten times a second.

## How it showed

A cache server that did not own the key lost its link to storage. At each move of the key's range, about 4% of all reads took over a second, and up to 5 s, with no end. The owner was healthy throughout.
If that server was cut off from everything but its clients, reads took up to 4.3 s.

## Cause

When the owner declined, as in every move, or was 50 ms late, the repeater handed its readers to storage and forgot them. The owner's next answer no longer served them.
It read storage as a deputy does, and a deputy's readers are left to wait, since they have nowhere else to go. A repeater's readers do: the owner.

## Options

| Option | Verdict |
|---|---|
| A repeater never reads storage, and refuses instead | The least code. But when an owner dies or is slow, the whole crowd would land on one deputy or on that owner, where now up to 24 servers share it. Not built |
| Refuse after a fixed wait | Under a general overload every repeater would send its crowd to the slowest server. Not built |
| Only watch those reads for silence, as an owner's are watched | It misses a server that cannot reach one storage group while others answer |
| **Wait for both, take the first answer, and watch for silence** | Shipped. Overload is not silence, so a busy storage sends nobody away |

A reader whom the owner has declined waits for the next question, which leaves within 200 ms. That is the rule for any reader who came after a question had left, so the safety argument and its model are as they were.
The watch covers every read that its client marks as crowded, also one for which the repeater had no room. A client also passes over a repeater that is slow, while another is not.

## Tests and cost

Three cases in `RepeatersTest`, and `CrowdedKeysTest.itPassesOverARepeaterThatIsSlow`. All four fail on 0.5.0.
Both of the tester's scripts hold. In 20 moves after the cut, the slowest of 119,315 reads took 185 ms, and none failed.
A reader that waits costs two more small objects. Hits are unchanged.
