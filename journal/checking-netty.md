# What the transport assumes of Netty

Partly outdated: open links have since [left Netty's pipeline](a-thin-transport.md), and `FramedHandler`, `NettyLink` and `HotBuffer` are gone.

We ship 4.2.21, and the client also runs on 4.1. We read the source jars of 4.1.127, and of 4.2.21's `netty-transport`. For the other modules of 4.2
no source jar was to be had, so we read the 4.2 branch just before 4.2.8. Findings come from reading unless they say otherwise.

## Not as we assumed

| Finding | Where | What it cost | Ours |
|---|---|---|---|
| A failed write with a void promise calls `exceptionCaught` at once, and closes nothing unless it is an I/O error. | `VoidChannelPromise.fireException0`, `AbstractChannelHandlerContext.notifyOutboundHandlerException` | With direct memory used up, the goodbye failed too, and recursed (reproduced). One that could not be encoded left the link open, with a batch missing. | `FramedHandler.dismiss` marks the link as ended first. |
| An error thrown while one link is read ends only that link. | `AbstractChannelHandlerContext.fireChannelRead` | A message for another link, such as a recall, that found no memory left a gap in that one (reproduced). | `NettyLink.send` ends its own link. |
| A channel keeps the first receive handle that it made, whatever allocator it is given later. | `AbstractChannel.AbstractUnsafe.recvBufAllocHandle` | An accepted link keeps its handshake's handle, so it never reads straight into an unfinished frame. That is one more copy of each large append. | Left: on dialed links the saving was [within the noise](the-servers-hit-path.md). |
| `SslContextBuilder.endpointIdentificationAlgorithm` is not in every 4.1. | The jars of 4.1.111 and 4.1.112 | `NoSuchMethodError` with TLS under an older BOM. | The client's page names the oldest release. |

`OutOfMemoryTest` has the first two, and both failed before the fix.

## As we assumed

| Assumption | Where it holds |
|---|---|
| A buffer from our allocator is released exactly once, by the read loop or by us, so a count of 1 means that `HotBuffer` is free. | `AbstractEpollStreamChannel.epollInReady`, `AbstractNioByteChannel.read` |
| A read appends at the writer's index, and is judged by the bytes that it got, so a half-filled frame may be lent to it. | The same. After an error `handleReadException` passes that frame on as if it were new, and `FrameReader` knows it by identity. |
| Every turn of reads ends with `channelReadComplete`, even a failed one, so `LowWater` is always set anew. | The same |
| TLS without coalescing encrypts each batch whole and in order, and releases it even if that fails. | `SslHandler.wrap`, `wrapMultiple`, `AbstractCoalescingBufferQueue.removeFirst` |
| What the gateway writes after a streamed value waits for it. | `ChunkedWriteHandler.write` |
| A timer never fires early, on which a candidate's wait rests (G14). | `AbstractScheduledEventExecutor.pollScheduledTask` |
| A loop that shuts down closes its channels before it runs what is queued. | `EpollEventLoop.run` in 4.1 |

## Left as they are

- 4.1's epoll is edge-triggered, so lowering `SO_RCVLOWAT` must itself wake the loop. That rests on Linux, whose source we did not read. `LowWater` is off before version 5.
- If `Backlog.write` finds no memory for its copy, the original is never released. If that is the loop's own buffer, the loop uses pooled ones from then on.
