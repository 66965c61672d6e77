# A wide snapshot of fronted keys breaks the link

An independent test read 8,193 keys of a paused table in one snapshot, which may have 131,072. The server closed the link for garbled input at each attempt, so the same client's writes ended unknown.

Once one fronted answer cannot be confirmed, the client sends all of the read's fronted keys in one request. That request allowed 8,192, "as many as one snapshot may have", which had ceased to be true.

A longer list now goes in a second type of request, `ReadManyTogether`. Raising the limit of the first would have broken links to servers of 0.4.0 during an upgrade. They refuse an unknown type, and keep the link.
The same kind had two more cases, by bytes. The reply repeated each key beside its value, and could outgrow a frame, so it no longer has the keys. And keys of over 16 MiB in all now fail at once, as `TOO_LARGE`.

What is left is time. While a table is out of memory, each step of a snapshot reads all earlier fronted keys again, so the work grows with the square of the steps.
Avoiding that needs a database snapshot that stays open between steps, which would tie up a connection for each such read. We did not build it.

Tests: `FrontedReadsTest` in the simulation, at the full size, and `FrontReadsIT` with 9,216 keys on PostgreSQL.
