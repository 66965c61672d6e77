# Speaking Redis without inheriting its hazards

## The problem

An early reading of six Redis clients' source found that most resend a write after a timeout or a broken
connection, and after errors such as `TRYAGAIN` or `LOADING`. A resent grant can undo a revocation. So the gateway
must answer everything, in under Jedis's 2 s, with error words of its own, and never by closing.

## Order within a connection

| Option | Result |
|---|---|
| Order commands only key by key | Fast, but `DEL acl:bob` followed by `SET doc secret` could take effect the other way round |
| One command at a time | A pipeline of reads would cost a round trip each |
| Reads together, each write alone | Chosen. One connection commits one write at a time |

That choice collides with the time limit. Counted from arrival, the tail of a pipeline of 1,000 writes is refused on a
healthy cluster. Counted from each command's start, ten writes behind a dead owner are answered after 15 s. So the
limit counts from arrival, less the time spent behind commands that succeeded, at most 400 ms for each.

## Things that looked simple

**Answering `MULTI` with an error is not enough.** Clients send the whole transaction before they read that
error. Its writes would be applied one by one while the application is told of a failure. So writes are
refused until `EXEC` or `DISCARD`.

**Plain backpressure deadlocks.** Blocking clients write a whole pipeline before they read anything. If we stop
reading because they are not reading, both sides wait for ever. So a blocked connection's commands are
queued, within the memory limit, but not started.

**An oversized value must not close the connection**, since that would make the client resend its earlier writes. It
is skipped as it streams by.

**Closing after the last reply can still lose it.** The kernel answers input on a closed socket with a reset, and drops what it has not
yet delivered. So the gateway first ends only its output, and discards input until the client closes too, or for 2 s.

## Netty's Redis codec

We use its decoder, which hands over a bulk string in pieces and so lets us skip one. Its aggregators would hold
whatever a header announces, and its encoder has no RESP3, so those parts are ours. The fuzz test found at once that the
decoder's errors arrive wrapped in another exception, which we had answered by closing in silence. Reading its
source showed that it keeps the offending bytes and goes on collecting more, so we take it out of the pipeline at the first error.

## Where its time goes

[gateway-speed.md](gateway-speed.md) has the profile and the ceiling. Every value crosses a socket to the application, so the gateway offers freshness to
any language, and cannot offer the Java client's speed.

## A window for replies

Timing inputs that nothing had been tuned to showed one failure. A connection ran 256 reads at once whatever their size, and each had
1.75 s. Three runs each, on four busy cores:

| Pipeline | 256 at once | With the window |
|---|---|---|
| 100 `GET` of 16 MiB | 2.1 to 2.6 s; 7, 1 and 0 timed out | 1.7 to 1.8 s; none |
| 30 `MGET` of 1,024 times 50 KB | 1.8 to 2.0 s; 5, 0 and 0 timed out | 1.9 to 2.3 s; none |
| 200,000 `GET` of a few bytes | 0.20 to 0.27 s | 0.14 to 0.27 s |
| The gateway's peak resident size | 3.0 GB | 1.2 GB |

The window starts at 8, grows by one with each reply, and shrinks so that about 16 MiB are on their way. Pipelines five and six times
as deep then ran with no error and no more memory. Reads that stall must not wait for it to grow, or their
errors would come after 2 s, so it opens fully for a command that has waited 400 ms. Large values that follow a long run of small ones still
meet a full window once. We considered repeating a read that timed out instead, but that sends the bytes twice and bounds no memory.

The widest gap to Redis stays: a connection commits one write at a time, about 350 a second here. That is the price of the order above.

## Checked against Valkey's documentation

The pages for `HELLO`, `AUTH`, `SET`, `DEL`, `EXISTS`, `MGET`, `PING`, `RESET`, `QUIT`, `SELECT`, `CLIENT SETINFO` and the protocol.
They settled that `EXISTS` counts a repeated key each time, that `AUTH` with one argument means the user `default`, that
`RESET` also logs out and returns to RESP2, and that an unknown protocol version gets `NOPROTO`. We differ on purpose in
that `MGET` can fail and that `DEL` of several keys is not atomic.
