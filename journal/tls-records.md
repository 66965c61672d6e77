# TLS records through the loop's own buffers

**Not shipped.** This entry describes the tree of 03daedd8, which was never released. [A thin transport](a-thin-transport.md) has since taken its place.

Evidence: `TlsRecordsTest`, and the paired timings below.

## The problem

With TLS, a key that travels cost 1.5 to 1.8 times a bare floor in C, and TLS cost twice what its cipher does. Netty's `SslHandler` takes a cold buffer from the pool for each batch that it encrypts or
decrypts. It also passes a large frame on in pieces, which `FrameReader` then copies together. So `HotBuffer` helped only links without TLS.

## Options

| Option | Verdict |
|---|---|
| Call the same BoringSSL engine between two hot buffers, once the link is open | Chosen. Netty keeps the handshake and the closing, and we write no cryptography |
| A transport of our own that calls the kernel and BoringSSL | A prototype came to 1.1 times the floor, and bare Netty to 1.35. It would be a second transport, since the client runs on Java 17 and on other systems. Not built |
| Decrypt straight into a large unfinished frame | One copy less, but only for frames that span reads. Not built |

## Two faults of the first version

It passed all of the transport's tests.

- Netty's handler asks for another read after a turn in which it passed nothing on, even if reading is paused. With all bytes going past it, that was every turn, so no link with TLS would
  have pushed back. The end of a turn now goes past it too. We found this by reading.
- A damaged record threw nothing. The engine first wants to send its alert, and throws only when it is asked for more output. The link would have gone silent until its next send. A test found it.

## Results

One process had 32 links of each kind between two loops, with four requests open. The kinds took 24 turns each, after 12 for warming. The figure is a loop's CPU time for a round trip.
The machine was busy, so trust the ratios of neighbouring turns, given as their median and quartiles.

| Reply | Client, µs | Ratio | Server, µs | Ratio |
|---|---|---|---|---|
| 200 B | 11.0 to 11.1 | 1.05 (0.93 to 1.15) | 10.8 to 10.9 | 1.06 (0.92 to 1.15) |
| 20 KB | 18.5 to 16.2 | 0.89 (0.81 to 0.97) | 17.1 to 15.3 | 0.92 (0.84 to 0.98) |
| 500 KB | 225 to 186 | 0.82 (0.76 to 0.94) | 192 to 173 | 0.91 (0.84 to 1.01) |

That is about 2 µs a side for values of 20 KB, or 5% of all that such a key costs. Small messages gain nothing. The target of 1.3 times the floor needs more than this.
