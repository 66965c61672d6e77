# Listing hits on any loop

Status: current. Evidence: one server with two threads and 600 links on a busy virtual machine, beside the old form, in three turns of 1.5 s. Each page's length was checked.

## The problem

A key's hit is answered on its link's loop. A listing's hit went to its prefix's loop and back, since only that loop may read `KnownKeys`.
So it cost nearly twice a key's hit, and all readers of one hot prefix shared one thread. A permission check through nested groups is mostly listings.

## Options

| Option | Verdict |
|---|---|
| Make `KnownKeys` and the marks safe for other threads | A second proof of B4, with a search of two trees for each hit. Not built |
| Keep pages as entries, like values | A write would have to find every prefix of its keys among the entries. Not built |
| A fixed table of pages, each with its offer of a lease | The prototype. It gave 1.8 times the listings, but its 262,144 slots counted against no limit |
| A table with its own share of the listings' memory, emptied first | Not built. A large server's listings always fill their memory, so it would always be empty |
| **The same pages, each held by the stretch in which it begins** | Chosen. It is counted and evicted with that stretch, so there is no new limit |

The offer was already a promise that a page is current: a client that takes it answers by itself until it is recalled. So the server takes the offer as a client would, and needs no new rule.

Three things needed care:

- Other loops cannot move a stretch to the end of the eviction order, so the hottest pages would have gone first. They set a flag, which spares the stretch once.
- A warranty on a prefix's hash holds back no write under it. So a frame with a page has none.
- A page's version is a digest with the client's secret, and must be hashed for each answer. That happens outside `PageTurns`, so only pages under 4 KiB are kept.

A stretch holds one page. Two prefixes that begin in the same stretch push each other out, and so do two limits for one prefix. They then go the old way.

## Results

5,000 tags of four keys each.

| | Before | After |
|---|---|---|
| Server's CPU for a listing at 20,000 a second, µs | 44; 42; 42 | 25; 26; 31 |
| The same for a key of 200 B | 23; 24; 22 | 22; 29; 26 |
| Listings a second, flooded | 76,000; 63,000; 63,000 | 120,000; 149,000; 94,000 |
| The same, all of one prefix | 84,000; 108,000; 72,000 | 112,000; 151,000; 126,000 |

So a short listing now costs what a key does. The model and the simulation each catch a page that outlasts its offer.
