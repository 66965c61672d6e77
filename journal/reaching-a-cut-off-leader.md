# A leader that only its followers can hear

Cut a storage leader from the cache servers alone, and Raft sees nothing wrong. Its keys stayed
unwritable for as long as the cut lasted.

| Option | Against |
|---|---|
| Placement moves the leadership on complaints (not built) | It needs the controllers, and no leader suits everybody when different servers are cut from different nodes |
| The controller moves the ranges (L8) | It helps only if some cache servers still reach the leader |
| A follower relays | One more hop while the cut lasts |

We relay. It needs no decision, and no new argument for safety: a late relay is a late request. On real
processes, writes worked again 1.4 s after the cut.

The question "who leads?" is itself relayed, so a path is taken only once the leader has answered
through it. A follower's own word would send writes to a paused leader and leave them in doubt.

The first version went back to the direct path at its first answer. On a simulated link with delays of
up to 2.5 s, 91 of 1,000 writes ended in doubt, where the test allows 50. The direct path now needs
five answers in a row, and a leader no longer passes for a relay to itself.

The same kind of fault hid in tablet moves. If the two groups' leaders were cut from each other after the
hand-over, neither group served the tablet. Those steps are relayed too, and the sender asks placement
again for the receivers' addresses, which were fixed when the move began.
