# Two tests checked less than they said

Found by a model's review of the release.

`GatewayIT` gave a 4 MiB value five tries to be stored, and five to be read. It now has one of each.

`BacklogTest` once closed a stalled peer after 1 s, and came to allow 4 s. The 1 s cannot return: it cut off readers that paused for a collection ([memory-for-replies.md](../memory-for-replies.md)), and the manual promises 3.5 s.
The test now requires that very time: the peer is open after 3.4 s, and closed after 3.5 s.
