# Closed clients kept the board open, and closed another's file

Found by an independent test.

A Node program that connected and closed for each job failed with `EMFILE` after 1,004 jobs. Python had up to 223 descriptors open after `close()`. Both left the board's descriptor to the garbage collector.
A Python program that then became a daemon, and closed all its descriptors, got that number again for a file of its own. The finalizer closed it, and the program's next write went into another file.

Python's `close()` now closes the board, and so does the board's end. The finalizer stays for clients that are never closed, but closes the number only while it still names the board.
A thread may be reading the board while another closes it, so a read counts only if the board has not ended by its return.

Node's client has no `close()`. Its copies count only while the socket of the latest reply is up, so the board is closed when that socket goes, and opened again with the next reply. It has no finalizer any more.
Ending the board there would have been simpler, but a pool that trims an idle connection would have lost all its copies.

Tests: `test_copies.py` and `copies.test.ts`.
