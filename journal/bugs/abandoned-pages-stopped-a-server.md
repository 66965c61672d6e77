# A burst of listings stopped a cache server's thread

An independent test found it. Sixteen clients each asked once for 1,024 pages of 4 MB, and left after 5 s. The keys of that thread took no write for 53 s.

## Cause

Each reader's page is packed and hashed on the shard's loop, in about 5 ms. Every page was a task in the queue that writes share, and nothing asked whether its reader was still there.

## Fix

`PageTurns` lets a shard make a megabyte of pages, or one larger page, and then sets a timer, so the loop's sockets and other tasks go first. Links with waiting pages take turns.
A page whose link has closed, or whose time is up, is declined unmade.

The readers of one fetch, or of one lull between writes, must be answered at that moment. Past 32 MiB in one go the rest get `OVERLOADED`, and ask again. A write's check of a prefix is never held or declined.

| Option | Verdict |
|---|---|
| Only skip readers that have left | Writes would still wait for as long as the callers do |
| Shed pages by their waiting time | It refuses a light client's page along with the burst |
| Bound each link's pages in flight | Cold pages would lose their parallel fetches |
| Count time, not bytes | Two readings of the clock for each page, and the simulation could not test it |

## Cost

A pass over a page's rows to add up their lengths, and a timer for each megabyte.

In the same burst no key now waits for over 1 s. Test: `PageBurstsTest`.
