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

## In 0.5.0: what served 0.4.0

A rolling upgrade now starts from 0.4.1. We read every place that named an older release, and asked whether it serves a running program or stored data. Most served data.

| Deleted | It served |
|---|---|
| A storage node's probe of the controllers before it sent them ends | Controllers of 0.4.0, which closed the link. Nodes of 0.4.1 still send that probe, so a test keeps its answer |
| `Order.Describe`, and not asking some nodes for their acknowledged entries | Controllers and storage nodes of 0.4.0 |
| The gateway's own refusal of reserved keys | Cache servers of 0.4.0 |
| Expanding compressed values until `finish-upgrade` | Nodes of 0.3, which no link has admitted since 0.4.1. It also turned compression off after each `recover` |
| Writing the controllers' snapshots in formats 2 to 4 | Going back to 0.3 |
| `status` ignoring three failed questions | Controllers of 0.3 |

| Kept | Why |
|---|---|
| Stand-ins for the ends of groups, and their Spin model | Stored plans have groups that 0.4.0 ended |
| Ending a retired group whose leader tells of no ends | It is three lines, and the only way in which the tests of the stand-ins can make such a group |
| Fates and bars under negated ids, the annex and the plan's second file | They were chosen so that 0.4.0 would pass over them, and are now the format in the logs of 0.4.1 |
| The probe with one column, and closing the generation, in fronting | A database keeps the schemas of 0.4.0 until a superuser runs `front setup`, and an old dump brings them back |
| `lock_id()` in the PostgreSQL store | Its comment has the routines' version, old dumps drop it, and a statement of a killed node can outlive that node |
| `ReadManyTogether` beside `ReadTogether` | Clients of 0.4.1 send both |
| Refusing `front add` at cluster version 0.3 | Controllers of 0.4.1 refuse it, and only after the database has been changed |

We wanted to refuse nodes of 0.4.0 at the handshake, and cannot. Both 0.4 releases send the same version, and their cache servers send the controllers the same messages.
Telling them apart would take a probe for each role, which is the kind of code that we were deleting. So such a node is admitted, and only `finish-upgrade` names it. One short `verify upgrade` straight from 0.4.0, on storage nodes, passed every check.
A patch release should have had a number of its own in the handshake.

## What is left

A client of 0.2.0 or 0.3.0 with read leases does not count recalls (R6), and its reads look the same as those of 0.3.2. That is a bug of the old library under a full heap, which no server can see. The changelog says to upgrade those libraries. Since 0.4.1 [they get no leases](bugs/old-clients-may-miss-a-recall.md).
