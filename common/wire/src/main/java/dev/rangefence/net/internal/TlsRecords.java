package dev.rangefence.net.internal;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/**
 * Takes an open link's bytes to and from BoringSSL, past Netty's {@link SslHandler}, which keeps
 * the handshake and the closing. That handler takes a cold buffer from the pool for each batch, and
 * passes a large frame on in pieces, which {@link FrameReader} must copy together. Here a batch
 * goes from one {@link HotBuffer} into another. See journal/tls-records.md.
 *
 * <p>Records stay in order although both use the engine, because neither holds any back: links
 * flush whatever they write, and this engine keeps an unfinished record itself. The JDK's does not,
 * so it is left to Netty.
 */
final class TlsRecords extends ChannelInboundHandlerAdapter {
  private static final int RECORD_BYTES = 16 << 10;

  /** More than a record's header and tag. */
  private static final int FRAMING_BYTES = 128;

  private final ChannelHandlerContext netty;
  private final SSLEngine engine;
  private boolean hasRead;

  private TlsRecords(ChannelHandlerContext netty, SSLEngine engine) {
    this.netty = netty;
    this.engine = engine;
  }

  /** Call it once the handshake is over. It does nothing on a link without BoringSSL. */
  static void takeOver(Channel channel, FrameWriter writer) {
    ChannelHandlerContext netty = channel.pipeline().context(SslHandler.class);
    if (netty != null
        && ((SslHandler) netty.handler()).engine()
            instanceof ReferenceCountedOpenSslEngine engine) {
      TlsRecords records = new TlsRecords(netty, engine);
      channel.pipeline().addBefore(netty.name(), null, records);
      writer.sendThrough(records::send);
    }
  }

  private void send(ByteBuf batch) {
    int bytes = batch.readableBytes() + (2 + batch.readableBytes() / RECORD_BYTES) * FRAMING_BYTES;
    ByteBuf records = null;
    try {
      records = HotBuffer.forRecords(netty.alloc(), bytes);
      records.ensureWritable(bytes);
      for (ByteBuffer rest = unread(batch); rest.hasRemaining(); ) {
        if (!advance(engine.wrap(rest, spare(records)), records)) {
          throw new SSLException("the session is closed");
        }
      }
      netty.writeAndFlush(records.retain(), netty.voidPromise());
    } catch (SSLException | OutOfMemoryError gap) {
      netty.fireExceptionCaught(gap); // It ends this link, whichever the loop is reading now.
    } finally {
      batch.release();
      if (records != null) {
        records.release();
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
    hasRead = true;
    ByteBuf records = (ByteBuf) message;
    ByteBuf plain = null;
    try {
      // With room for the record that the read before left unfinished.
      int bytes = records.readableBytes() + 2 * RECORD_BYTES;
      plain = HotBuffer.forPlainText(netty.alloc(), bytes);
      plain.ensureWritable(bytes);
      boolean open = true;
      for (ByteBuffer rest = unread(records); open && rest.hasRemaining(); ) {
        SSLEngineResult result = engine.unwrap(rest, spare(plain));
        open = advance(result, plain);
        if (open && result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
          answer();
        }
      }
      if (plain.isReadable()) {
        netty.fireChannelRead(plain.retain());
      }
      if (!open) {
        context.channel().close();
      }
    } finally {
      records.release();
      if (plain != null) {
        plain.release();
      }
    }
  }

  /**
   * Sends what TLS itself has to say. After a bad record that is an alert, and the engine throws
   * only once it has been asked for more.
   */
  private void answer() throws SSLException {
    ByteBuf records = netty.alloc().directBuffer(RECORD_BYTES);
    try {
      for (int bytes = 1; bytes > 0; records.writerIndex(records.writerIndex() + bytes)) {
        bytes = engine.wrap(ByteBuffer.allocate(0), spare(records)).bytesProduced();
      }
    } finally {
      netty.writeAndFlush(records, netty.voidPromise());
    }
  }

  /**
   * Netty's handler asks for more after a turn in which it passed nothing on, even of a link that
   * has paused its reads. So it sees only the end of the turn in which this took over.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    (hasRead ? netty : context).fireChannelReadComplete();
  }

  /** Takes what the engine has put into {@code out}, and says whether the session goes on. */
  private static boolean advance(SSLEngineResult result, ByteBuf out) throws SSLException {
    out.writerIndex(out.writerIndex() + result.bytesProduced());
    if (result.getStatus() == Status.BUFFER_OVERFLOW) {
      out.ensureWritable(out.writableBytes() + RECORD_BYTES); // For TLS's own messages.
    } else if (result.getStatus() != Status.CLOSED
        && result.bytesConsumed() + result.bytesProduced() == 0) {
      throw new SSLException("the engine makes no progress: " + result.getStatus());
    }
    return result.getStatus() != Status.CLOSED;
  }

  private static ByteBuffer unread(ByteBuf buffer) {
    return buffer.internalNioBuffer(buffer.readerIndex(), buffer.readableBytes());
  }

  private static ByteBuffer spare(ByteBuf buffer) {
    return buffer.internalNioBuffer(buffer.writerIndex(), buffer.writableBytes());
  }
}
