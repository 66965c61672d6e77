# Working with one release back, and refusing what is older

Status: current.

## The problem

The cache protocol has had version 3 since 0.2.0, and grew by optional fields. Each field that a fix added had a fallback for a peer without it, and three of those fallbacks gave up a promise in silence:

| Missing field | What happened |
|---|---|
| A write's deadline, or the server's time from which the client works it out | The write could land at any time, on top of a later one (C10) |
| The digest of a checked listing | The check used a sum of hashes, which chosen keys can keep the same |
| The bound on an absence | The condition held again after a delete |

We found these by reading the code. No test ran an old peer, so nothing would have shown a fallback that had stopped working, either.

## The options

| Option | Verdict |
|---|---|
| Raise the protocol's version to 4 | It would refuse 0.3.2 too, whose handshake wants an equal version. Every application would have to upgrade at the same moment as the servers |
| Put the release in the handshake | 0.3.2 sends none, so it looks like 0.2.0. This could only help from the next release on |
| Keep the fallbacks, and warn | A warning leaves the wrong answer in place |
| Refuse each message that lacks such a field (kept) | Exact for every past release, and it needs no new state |

The codec already reads a message of an unknown type as `Request.Unsupported`, which a server refuses and on which a client closes the link. A message without a needed field now takes the same way. So the types no longer allow a missing deadline, and the branches for one are gone from the client and the server.
An old client's reads still work. Its writes are refused as certainly not applied.

The bound on an absence needed no rule here. The client no longer takes a version without one as a condition, and `ifAbsent()` means only what it says.

## What is left

A client of 0.2.0 or 0.3.0 with read leases does not count recalls (R6), and its reads look the same as those of 0.3.2. That is a bug of the old library under a full heap, which no server can see. The changelog says to upgrade those libraries. Since 0.4.1 [they get no leases](bugs/old-clients-may-miss-a-recall.md).
