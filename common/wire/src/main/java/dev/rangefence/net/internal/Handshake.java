package dev.rangefence.net.internal;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterVersion;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The end of a pipeline until its link opens. It reads the peer's one control frame, and later
 * hands the socket and the TLS session to the link. It runs on Netty's thread, outside the loop's
 * lock.
 */
abstract class Handshake extends ChannelInboundHandlerAdapter implements FrameReader.Sink {
  final Channel channel;
  final Ending ending;
  private final FrameReader reader = new FrameReader(this);

  /** What has arrived behind the control frame. Null until that frame has. */
  private @Nullable ByteBuf early;

  /** Known once the peer's frame has arrived. */
  private ClusterVersion version = ClusterVersion.V0_3;

  Handshake(Channel channel) {
    this.channel = channel;
    this.ending = new Ending(channel, goodbye -> send(Control.CALL, goodbye), this::onEnd);
    channel.config().setAllocator(PooledByteBufAllocator.DEFAULT); // The only one that links use.
  }

  /** Takes the peer's frame. */
  abstract void onControl(Control message);

  /** Called if the link will not open. */
  abstract void onEnd(Closure why);

  static MalformedException outOfTurn() {
    return new MalformedException("a handshake out of turn");
  }

  final ClusterVersion version() {
    return version;
  }

  final boolean peerIsTooOld() {
    return !version.isAtLeast(ClusterVersion.V0_4);
  }

  final void send(long call, Control message) {
    ByteBuf frame = channel.alloc().directBuffer();
    FrameWriter.append(frame, call, Control.CODEC, message, Control.MAX_FRAME_BYTES);
    channel.writeAndFlush(frame, channel.voidPromise());
  }

  @Override
  public final int maxFrameBytes() {
    return Control.MAX_FRAME_BYTES;
  }

  @Override
  public final void onFrame(long call, ByteBuf body) {
    early = channel.alloc().directBuffer();
    version = Control.versionOf(call);
    onControl(Control.CODEC.decode(body));
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      while (early == null && bytes.isReadable() && !ending.ended()) {
        reader.read(bytes.readSlice(Math.min(bytes.readableBytes(), reader.missingBytes())));
      }
      if (ending.ended()) {
        ending.tear();
        channel.close();
      } else if (bytes.isReadable() && channel.parent() != null) {
        throw outOfTurn(); // A dialer is silent until it is welcome.
      } else if (early != null) {
        early.writeBytes(bytes);
      }
    } catch (Throwable thrown) {
      ending.fail(thrown);
    } finally {
      bytes.release();
    }
  }

  /**
   * Gives the connection to {@code link}, whose loop the channel is on, and then runs {@code open}
   * inside that loop. It waits for a later task, when no handler is in the middle of a read.
   */
  final void handOver(SocketLink<?> link, Runnable open) {
    boolean direct = Sockets.isNative(channel.eventLoop());
    Runnable finish =
        () -> {
          try {
            if (!hasPeerLeft() && !ending.ended()) {
              finishHandOver(link, direct, open);
            } else {
              ending.end(Ending.BY_PEER);
            }
          } catch (Throwable thrown) {
            ending.fail(thrown);
          }
        };
    channel.config().setAutoRead(false);
    if (direct) {
      channel.deregister().addListener(left -> finish.run());
    } else {
      channel.eventLoop().execute(finish);
    }
  }

  /** Netty frees a session as soon as the peer has closed it, which may be before the socket. */
  private boolean hasPeerLeft() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return !channel.isActive() || (tls != null && tls.engine().isInboundDone());
  }

  private void finishHandOver(SocketLink<?> link, boolean direct, Runnable open)
      throws SSLException {
    ByteBuf sealed = channel.alloc().directBuffer();
    ByteBuf plain = requireNonNull(early);
    early = sealed; // TLS passes on what it has not used when it leaves the pipeline.
    try {
      Cipher cipher = takeCipher(direct);
      if (cipher != null && sealed.isReadable()) {
        cipher.open(sealed, plain);
      }
      channel.pipeline().remove(this);
      if (!ending.ended()) {
        link.attach(direct ? NativeSocket.of(channel) : new ChannelSocket(channel), cipher);
        link.begin(open, plain);
      } else if (cipher != null) {
        cipher.release();
      }
    } finally {
      plain.release();
    }
  }

  private @Nullable Cipher takeCipher(boolean direct) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      return null;
    }
    SSLEngine engine = ReferenceCountUtil.retain(tls.engine());
    channel.pipeline().remove(tls);
    return direct && engine instanceof ReferenceCountedOpenSslEngine boring
        ? new NativeCipher(boring)
        : new EngineCipher(engine);
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    handlerRemoved(context); // Netty never says so to a channel that is between two loops.
    ending.end(Ending.BY_PEER);
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    reader.release();
    ReferenceCountUtil.release(early);
    early = null;
  }

  /**
   * It never throws. Netty's read loop would take that for a failed read, and pass on or release a
   * buffer that has been released already.
   */
  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    ending.fail(thrown);
  }
}
