# An application's blocked logger held up its linked server

A review of [the fix for a node's own log](a-log-that-nobody-reads.md) found it. A linked server's loops called the application's logger themselves. If that blocked, one warning stopped the loop for as long, and any stranger who sent the port a web request caused such a warning.

The code that a linked server runs now logs through `Log`. Once a process has joined as a linked server, `Log` hands each line to one thread of its own. Up to 10,000 lines wait there. The rest are dropped, and a later line gives their count.

Lines now bear that thread's name and the time of their writing, and the last ones are lost if the process exits at once. Netty and the PostgreSQL driver still call the logger themselves, as does a client in a process with no linked server.

Test: `LinkedLogIT` blocks standard error, and has a loop log a warning.
