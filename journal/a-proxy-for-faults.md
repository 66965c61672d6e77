# A proxy for faults

## The problem

The story that matters most is a write that arrives long after its sender has lost the range, or has died. Real
networks do that through a queue somewhere. A packet filter cannot: it drops, and a dead sender retransmits nothing.

## Options

| Option | Verdict |
|---|---|
| Packet filters or network namespaces | Need root, and cannot deliver a dead sender's bytes. |
| Switches inside the transport | Faults would be reachable in a deployed node, and would die with the sender. |
| Toxiproxy | No package of its server was found, and it knows links by port, so each pair of nodes needs its own. |
| Our own relay, with one port for each node | Chosen. The transport's preamble names the caller, so rules can name both ends. |

It uses blocking sockets on virtual threads, four for each connection. That makes "keep reading though the other side is
gone" two plain loops, but it [can keep new connections waiting](bugs/the-fault-proxy-starves-new-connections.md). A version on Netty's event loops was tried and taken back.

## What the stalled write needed

A plain hold is not enough for A, B, C, A. While its link to storage is held, A can install no guard, so the range cannot
come back. And if the hold ends while A still owns the range, A rightly sends the write again, and it commits. So the
range is moved first, and then the held connections are *stranded*: broken at A, which reconnects and carries on, while
their bytes stay in the proxy.

A signal cannot pause a process between its lease check and its send, which are microseconds apart. So the paused owner
and the paused client are the real classes in a process of their own, with a wrapper that stops one call, and then get
SIGSTOP. A paused *receiver* would be simpler, but proves less: a storage node that wakes up has been deposed, and
refuses the write without looking at a guard.

A first version also recorded the receiver's reply bytes as evidence of a refusal. Both stores keep a list of the writes
that they refused, which says more, so that was removed.
