# A database host that died during a migration held a node for two hours

Found by a review of the code. It was not shown on a network that drops packets.

**Cause.** A migration, or a count of reloaded rows, may take any time, so it lifts the socket's timeout. Only the kernel's keepalive then notices a dead host, by default after two hours. All looks at the database wait behind that call, also after a fail-over.

**Fix.** The store's sockets probe after 10 s of silence, and give up 15 s later.

**Test.** `TimedSocketTest` reads those settings back from the kernel. A proxy cannot show the fault, since its own kernel answers the probes.
