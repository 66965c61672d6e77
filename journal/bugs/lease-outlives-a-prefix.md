# Leased copies outlived a withdrawn prefix

Found by a model that tried the product as a user's report, and shown on real processes by two models that tested the release, with a linked server as the owner too.

A Java client still read a key 20 s after its user had lost the prefix, since each ping extended its leases. Pauses and complaints ignored prefixes altogether.
The cause was that a link's prefixes were consulted only when a request arrived.

A change of prefixes now recalls all of the link's leases and ends its pauses, and whatever waits is judged again when its answer is sent.
[what-a-prefix-covers.md](../what-a-prefix-covers.md) lists the cases and the options.

Each reply now compares the link's list of prefixes with the last one, which is one comparison of references while nothing changes.
Cache servers have one new message, `PauseWithin`. An older owner refuses it, which costs that snapshot a round.

Test: `PrefixesTest`.
