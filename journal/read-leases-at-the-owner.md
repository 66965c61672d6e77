# Granting read leases without leaving the link's thread

## The problem

Rule R3 wants a holder to be registered and its reply queued in one step. Hits are answered on the
link's thread, and writes run on the key's. The simple design sends every read that asks for a lease
to the key's thread. That costs two wake-ups and a second frame, on exactly the keys that are read
most, and it costs them again each time that the owner declines.

## What we chose

The two threads meet in one concurrent table. The grant registers and then looks at the entry again.
The write blocks the key and then recalls whoever it found. Whichever comes second sees the other.

The order matters. Looking first and registering afterwards seems as good, since a blocked key refuses
the registration. It is not: a whole write can block, commit and unblock between the two.
`HitPathRaceTest` races this on real threads, and fails when the second look is taken out.

## No message gives a lease back

The client's first wish was a `Release` message for the copies that it evicts, to keep the owner's
table small. We found this history before building it:

1. The client asks for a lease on a key that it already holds, and the owner grants it.
2. Before the grant arrives, the client evicts its older copy and sends `Release`.
3. The owner forgets the holder. The client takes the grant, and is never recalled.

Numbering the grants would repair it. But a forgotten lease costs only one needless recall, which is
no more than the `Release` would have cost, so the owner alone ends leases. It recalls the oldest when
a client passes its share of the table, and all of them once the client's leases have lapsed.

## Who decides what pays

We planned for the owner to refuse leases on any key written in the last 100 ms, and dropped that
before it was built. A client that reads a key 100 times between writes gains from a lease even at 400
writes a second, and only the client knows its own rate. The owner refuses only while a write is
under way, and refuses slow clients.

A slow client is one that takes 100 ms over a recall. It then goes without leases for 20 times the
delay that it caused. A lower threshold would feed on itself: on a saturated machine
acknowledgements are late, and taking the leases away adds to the load.

## A hole that leases opened

Rights were checked on each read, and pings needed none. But a ping extends every lease of its link, so
a user who had been removed could go on reading its copies for ever. Extensions now need the right to
read.

## Leases by hash

A lease was seven objects: its key and that key's bytes, a row, a list, and nodes in two maps. They all outlived a young collection, and
granting and moving them took a tenth of a server on `permissions`. The table was also too small: at 260 bytes a lease, 16 clients got
about 8,000 each.

Keeping the key's bytes in a flat arena would have left the protocol alone. But the server needs a key only to name it in a recall, and ending
too many leases is never wrong. So a recall names the key's 32-bit hash, and a lease is a word and a reference in its slice's table. A move recalls
whole slices for the same reason ([no longer](leases-that-save-messages.md#what-ships)).

## A lease that ended too soon

Four simulated seeds in 600 read a stale copy, once a server's lease could be renewed by storage. We suspected the hashes, which were new too,
and were wrong. A server's lease used to end only after it had lapsed, and its clients' terms had lapsed with it. Now it could end while valid. The server
got a new lease 200 ms later, and its next reply extended a term that still covered keys of a range that it had lost.

A number for the owner's lease in each reply would have cured that, at the price of a field and a rule in the client. We chose R4: the end of a tenure
recalls, like a move but with no wait. The recall is queued from another thread, so until it has left, replies extend nothing.
