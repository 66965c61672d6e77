# A client of 0.2.0 or 0.3.0 could miss a recall, and read stale

[An earlier entry](../one-release-back.md) left it open, and a review of the journal listed it. Nobody has seen it on real processes.

**Cause.** Those libraries do not count recalls, so one that a full heap swallows leaves a lease that later replies renew. A server cannot tell them from 0.3.2, which 0.4.0 had to serve in full.

**Fix.** Clients name their release in the handshake from 0.4.0 on. A link that names none gets no read leases.

**Cost.** A client of 0.3.2 asks a server at every read until its library is upgraded.

**Test.** The cache's `ReadLeasesTest.aClientThatMayNotCountRecallsReadsWithoutLeases`.

## Since replaced

The handshake now refuses every peer that names no release, whichever end dials, and says why (`CompressedLinksTest`). A release has to work only beside the one before it.
With that went the code for such peers: the rule above, listing by a request for each page, expanding compressed values for them, a gateway's right to write reserved keys, whole reports for old controllers, and believing a replica that cannot be reminded.
What those releases stored still opens. The cost is that Java clients of 0.3.2 must be upgraded before the servers.
