# One transport, with one protocol to a connection

## The problem

Clients, cache servers, controllers and Raft all need links. TLS, the fault proxy and the simulation each
have to cover every one of them, and a write's outcome depends on knowing whether a request could have
left the process. These choices were reasoned, not measured against each other.

## Choices

**A connection speaks one protocol, named in its handshake.** Multiplexing all protocols on one socket
would save connections, but a Raft heartbeat would then queue behind 16 MiB of values. And with the
protocol known at the handshake, access control is a set of roles on the protocol: a client never reaches
storage's parser, nor JRaft's old protobuf code.

**The dialer sends nothing until it is welcome.** It costs a round trip per connection. In return, "the
link never opened" proves that a write was not sent, and it is safe to move the socket to another thread
after the handshake, as no message can be half read.

**The role chooses the loop.** Netty deals sockets out to threads in turn, which would make a
single-threaded controller pay two hand-offs per message. We deregister the socket and register it on the
loop that owns the state.

**The caller's name comes first, in the clear.** The fault proxy must know who is calling in order to cut
`cache-1` from `storage-2`. The options were a proxy port for each pair of nodes, which grows with the
square; SOCKS, which every client would have to be told to use; or a preamble. With the preamble a node
just advertises the proxy's port, and an unmodified client is subject to faults. It also turns a TLS
mismatch into a sentence rather than a stack trace.

**Sends are encoded at once.** A queue of message objects would need each value off the heap to stay
alive until the flush. Encoding inside `send` costs one copy into a buffer that is hot in the processor's
cache, and makes the lifetime trivial: the value is needed only during the call.

**Frames are parsed in place.** Netty's stock decoder appends each read to the leftover of the last, which
with 20 KB replies copies most bytes a second time. Ours copies only the frame that straddles two reads.

## A trap

Netty and `CompletableFuture` both swallow exceptions, so a broken invariant inside a callback would
vanish. `Invariant.check` therefore calls the thread's handler of uncaught exceptions before it throws. A
server halts there, and the simulation fails the seed.

## Is the copy in `send` worth avoiding?

We asked with a C program: one loopback connection, 20 KB values drawn at random from 1 GiB of huge pages,
n values to a reply. Microseconds of CPU per value, sender plus receiver, in two rounds on a busy machine:

| Values per reply | Copy, then `write` | `writev` from where they lie | `vmsplice` and `splice` |
|---|---|---|---|
| 1 | 20.0, 21.2 | 22.2, 28.2 | 24.3, 20.7 |
| 4 | 12.5, 9.7 | 12.8, 9.9 | 19.6, 18.2 |
| 16 | 7.7, 8.4 | 7.1, 7.9 | 17.1, 16.1 |

Skipping our copy saves nothing that we can measure: the cost is fetching cold memory, and whoever reads it
first pays. Lending pages to the kernel, which we expected to win, costs twice as much. What does matter
is the number of values per system call, so the effort belongs in batching and in not sending values at all.
