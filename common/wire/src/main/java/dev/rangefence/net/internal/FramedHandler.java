package dev.rangefence.net.internal;

import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.link.Closure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.channels.NotYetConnectedException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** The end of a pipeline: it reads frames, and turns whatever goes wrong into one closure. */
abstract class FramedHandler extends ChannelInboundHandlerAdapter implements FrameReader.Sink {
  private static final Logger LOG = System.getLogger(FramedHandler.class.getName());
  private static final int MAX_REASON_CHARS = 500;
  private static final int STALLED_MILLIS = 500;

  /** Ready-made, for when nothing can be allocated. */
  private static final Closure TORN = Closure.lost("internal error: a message was lost");

  /** More than TLS can have taken from the socket and not passed on: a few unfinished records. */
  private static final int HELD_BY_TLS_BYTES = 64 << 10;

  final Channel channel;

  private final FrameReader reader = new FrameReader(this);
  private final LowWater lowWater;
  private @Nullable Closure closure;

  /** Part of the stream may be lost, so nothing that follows may be delivered. */
  private boolean torn;

  private boolean endTold;
  private boolean watching;
  private boolean arrived;

  FramedHandler(Channel channel) {
    this.channel = channel;
    this.lowWater = new LowWater(channel);
    // Netty's default allocator frees and zeroes large chunks again and again: a tenth of the CPU.
    channel
        .config()
        .setAllocator(PooledByteBufAllocator.DEFAULT)
        .setRecvByteBufAllocator(HotBuffer.forReading(this::nextReadsBuffer));
  }

  /** Called when the link is first known to be over, and again only if it has thrown. */
  abstract void onEnd(Closure why);

  final boolean ended() {
    return torn || closure != null;
  }

  final void end(Closure why) {
    if (closure == null) {
      closure = why;
    }
    finishEnding();
  }

  /** Ends a link that has lost part of its stream. The first step allocates nothing. */
  final void tear() {
    torn = true;
    end(TORN);
  }

  /** Ending takes memory, so it can fail too. Each later use of the link then tries again. */
  final void finishEnding() {
    Closure why = closure;
    if (why != null && !endTold) {
      endTold = true;
      boolean told = false;
      try {
        onEnd(why);
        told = true;
      } finally {
        endTold = told;
        channel.close();
      }
    }
  }

  /** Ends the link, and tells the peer why. */
  final void dismiss(Closure why) {
    if (closure == null) {
      String reason = why.reason().replaceAll("\\p{Cntrl}", "?");
      Closure said =
          new Closure(reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS)), why.kind());
      LOG.log(
          why.kind() == Closure.Kind.REJECTED ? Level.WARNING : Level.DEBUG,
          () -> "closing the link with " + channel.remoteAddress() + ": " + said.reason());
      closure = said; // First, since a write that fails comes straight back to exceptionCaught.
      try {
        FrameWriter.sendControl(channel, new Control.Goodbye(said));
      } finally {
        finishEnding();
      }
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      if (ended()) {
        tear();
        channel.close();
      } else {
        arrived = true;
        reader.read(bytes);
        watchUnfinished();
      }
    } catch (Throwable thrown) {
      exceptionCaught(context, thrown);
    } finally {
      bytes.release();
    }
  }

  private @Nullable ByteBuf nextReadsBuffer() {
    return reader.awaitedBytes() == 0 || usesTls() ? null : reader.lendUnfinished();
  }

  /** Whoever calls this must do so at the end of every turn of reads. */
  final void sleepThroughUnfinished() {
    int bytes = closure == null ? reader.awaitedBytes() : 0;
    lowWater.await(bytes > 0 && usesTls() ? bytes - HELD_BY_TLS_BYTES : bytes);
  }

  private boolean usesTls() {
    return channel.pipeline().get(SslHandler.class) != null;
  }

  /** A sender that stops in the middle of a large frame must not keep others' frames out. */
  private void watchUnfinished() {
    if (!watching && reader.holdsBudget()) {
      watching = true;
      arrived = false;
      channel.eventLoop().schedule(this::lookAtUnfinished, STALLED_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void lookAtUnfinished() {
    watching = false;
    if (!arrived && reader.holdsBudget() && budget().isScarce()) {
      try {
        reader.dropUnfinished();
      } catch (FrameBudget.Exhausted indispensable) {
        channel.pipeline().fireExceptionCaught(indispensable);
      }
    }
    watchUnfinished();
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    end(Closure.lost("closed by the other end"));
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    reader.release();
  }

  /**
   * It never throws. Netty's read loop would take that for a failed read, and pass on or release a
   * buffer that has been released already.
   */
  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    torn = true;
    try {
      try {
        endBecauseOf(thrown);
      } finally {
        tear();
      }
    } catch (Throwable again) {
      NettyLoop.report(again);
    }
    if (NettyLoop.isFullHeap(thrown)) {
      NettyLoop.report(thrown);
    }
  }

  private void endBecauseOf(Throwable thrown) {
    Throwable cause =
        thrown instanceof DecoderException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    if (cause instanceof MalformedException) {
      dismiss(Closure.rejected("garbled input: " + cause.getMessage()));
    } else if (cause instanceof FrameBudget.Exhausted) {
      dismiss(Closure.lost(String.valueOf(cause.getMessage())));
    } else if (cause instanceof NotSslRecordException) {
      end(Closure.rejected("the other end does not use TLS"));
    } else if (cause instanceof SSLHandshakeException || TlsFailure.isRefusal(cause)) {
      String why = "TLS failed: " + TlsFailure.explain(cause);
      if (closure == null && channel.parent() != null) {
        LOG.log(Level.WARNING, "closing the link with " + channel.remoteAddress() + ": " + why);
      }
      end(Closure.rejected(why));
    } else if (cause instanceof NotYetConnectedException) {
      end(Closure.lost("the connection failed")); // Epoll reports some failed connects as a read.
    } else if (cause instanceof IOException) {
      end(Closure.lost((cause instanceof SSLException ? "TLS failed: " : "") + cause.getMessage()));
    } else {
      LOG.log(Level.ERROR, "handling a message from " + channel.remoteAddress() + " failed", cause);
      dismiss(Closure.lost("internal error: " + cause.getClass().getSimpleName()));
    }
  }
}
