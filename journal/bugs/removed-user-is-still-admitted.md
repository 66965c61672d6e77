# A removed user was still admitted

Found by independent tests on separate processes. The two cases at the end were found by reading.

`user remove` exited with 0, and the user read later values through a gateway that was not named, a node that started later with an old file, or a linked server that had drained or only just joined.
The command could only ask the processes that it knew of, and nothing stopped any other. `SecurityIT` had stepped around the last case by waiting for the linked server's lease.

Lists now have serials, and [a floor](../a-floor-for-users.md) shuts out the older ones. Under TLS a linked server takes users only between its welcome and its drain.

| Also | Fix |
|---|---|
| The gateway checked rights when a read began, and answered it up to 1.75 s after a withdrawal | It judges each read that has waited again, at its answer |
| A running Python or Node snapshot looked at the board once, and then took copies for as long as its function ran | It looks again before it takes any copy. That is one more `pread` for each call in a snapshot |

Tests: `SecurityIT`, which no longer waits for that lease, `FileAccountsTest`, the gateway's `RevocationTest`, `test_copies.py` and `copies.test.ts`.
