# How the client tells of failure, and notices it

## Outcomes that cannot be overlooked

The obvious API returns a sealed outcome from `put`. But Java lets a caller drop a return value, and
`client.put(key, revoked);` would then compile, run and ignore a refusal. For a permission store that is the worst
mistake there is. So `put` and `delete` return only on a commit, and the three other outcomes are three checked
exceptions. One exception with a field was rejected too, since `catch` would treat "unknown" as "failed". The sealed
outcome remains as `write`, for code such as the gateway that maps every case.

## A silent server

Reads must resume within 250 ms, and a paused process or a cut link gives no signal.

| Option | Why not |
|---|---|
| A timeout on each read, then the backup | A slow storage node makes every miss time out, and the second reads double its load just when it is weakest |
| Constant heartbeats | 600 clients and 1,000 servers at ten a second are 6 million messages a second |
| Probe only while waiting, and judge the connection, not the request | Chosen |

Two details came from asking who else could be at fault. If the *client* pauses, then by the clock every server has
been silent, so patience is counted in ticks of the client's own timer. And under a one-way cut the server still
sends recalls, so only replies count as signs of life.

A write is never sent to an owner that is already silent. It would only become an unknown outcome, whereas a write that
waits is committed by the next owner, or is definitely refused.

## Leases are never given back

We first wanted a message to release a lease when its copy is evicted, and to let a client's own write skip the recall. Either
can cross a grant that is in flight, and leave the client with a lease that the server has forgotten. So the client
just forgets, and the server recalls its oldest leases when it has too many.

For a similar reason a client does not keep the value that it has just written. Writes that queue on one key
commit as one, so the version in the reply need not belong to this client's bytes.

## A cluster that is made again

Pinning the cluster's name seemed to settle whom a client talks to. But an operator can wipe a cluster and start it again under
the same name while applications run on. Versions then start over, so the new cluster could confirm a copy that it never
held. Its map epochs start over too, so the client would have kept its old map for ever. We found both by review, and wrote the test afterwards.

A random identity in every handshake would have needed each cache server to learn it before taking a link. The client can do
without: it offers a copy only on connections that were already open when the copy was confirmed. That costs one
more transfer of each copy after a reconnect.

It was not enough, and every handshake now carries such an identity: see [which-cluster-is-this.md](which-cluster-is-this.md).
