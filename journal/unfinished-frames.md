# Bounding unfinished frames

The transport limited each frame, each link's backlog and the number of links, and we took that for a bound on
memory. It was not one: 16,384 links may each hold most of a 24 MiB frame.

`FuzzIT` showed it on its first run. It gives a cache server and a gateway 192 MiB of heap and as much direct
memory. The figures are from single runs, on 8 cores of a busy 32-core machine.

| Input | Gateway | Cache server, before | After |
|---|---|---|---|
| 1,000 connections, each claiming 16 MiB and sending 100 bytes | Unharmed | Out of direct memory; the test took 101 s | Unharmed, 1.6 s |
| 48 connections, each sending 8 MiB of 16 | Unharmed | Out of direct memory; 10 s | Closes some of them, 0.3 s |

The first row came from reserving up to 256 KiB on a header's word. The process did not exit, since
`ExitOnOutOfMemoryError` does not cover direct memory. The 6,400 random and mutated inputs for each port, and the
lengths past every limit, found nothing.

The stack traces showed a second fault. A frame that straddles two reads is copied into a buffer from the
allocator of the read buffer. That was the loop's hot buffer, which was unpooled, so each such frame
allocated fresh direct memory. The hot buffer now comes from the pool. We did not time that change.

## What to do at the bound

- **Stop reading.** Links that each hold half a frame would wait for each other for ever.
- **Close the link**, which we chose first. Its writes in flight end as unknown, which is always true, but it is what healthy
  clients got for writing large values at the same time.
- **Skip the frame and refuse the request**, as the gateway does, and as we do now. The transport knows no protocol's refusals,
  so it tells the receiver which call it dropped. A frame that stops arriving is dropped too, if memory is scarce.

Clients and gateways share a quarter of the heap's limit. Frames of up to 16 KiB are not counted, so everyday requests
go on whatever others hold. Nodes have a budget of their own, and Raft's frames none, so a client cannot starve replication.

One user could at first hold the whole budget, and keep others' large writes out. An equal part for each user would waste most of it, as most
are idle, and a time limit only makes a hoarder reconnect. So a user may hold three times what it leaves free: three quarters when
alone, and never all. The gateway follows the same rule.
