# Which cluster is this?

## The problem

Release 0.1.0 knew a cluster by its name. A cache server and a client that outlived a wiped cluster served its values for
good, a client put the new cluster's map changes on the old map, and two clusters with the default name read each other's
data once one took over an address of the other. A random id in every handshake tells them apart. The hard part is what a
process without a disk does next: it must follow a cluster that was created anew, and must never follow a stranger. From
one address the two look the same.

## Options

1. Follow whatever id answers. That is the old bug.
2. Never follow. Safe, but every application must be restarted by hand.
3. Follow once the old cluster is silent everywhere. Two clusters that swap their ports, or a cut, look just like that.
4. Follow a cluster whose controllers have the old ones' addresses. A lone controller that is down loses its address easily.
5. **Follow only a cluster that was founded after the old one was last at work, and has most of its addresses.**

Only the last was built. The id carries its founding time, and the leader notes each time that storage vouches for it.
Those times come from controllers' clocks alone, so a client's clock does not matter. Skew between controllers can keep a
client from following, which its error then says.

At first any controller with a leader gave signs of life. But halted controllers go on electing leaders after their
database's schema has been made anew, so the new id would have been older than the last sign, and refused for good.

## Starting afresh

A cache server that follows closes its whole `Cache` and starts another. Resetting in place would have needed a hook in
every table that remembers routes, marks or hints, and in each one added later.

It first waits a lease term, since a peer that is cut off still serves the old values. The simulation finds that peer when
the wait is taken out. A *new* process cannot know to wait, and making every founding wait 12 s was not worth that case.

## Versions

A user may hold a version across the re-creation, and write conditionally on it. Tokens have 39 bits. Starting them from the
clock allows about 170 a second for a century, and 64,000 ranges alone use 213, so a busy cluster would run ahead of its
successor. We start at a random token below 2^37 instead. Versions no longer rise from one cluster to the next, and they
exceed 2^53, which the gateway's decimal strings allow.

## Roles

A dialer checked that the server had a certificate for the role that it *claimed*, after it had sent its login. Now each
protocol names the roles that serve it, the default being the dialer's own, and the hello waits for that check. Storage
nodes and cache servers no longer answer the admin protocol with a redirect.
