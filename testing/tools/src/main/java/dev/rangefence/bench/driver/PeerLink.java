package dev.rangefence.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One link to a server that answers in order, with lines and counted values, as Valkey and
 * memcached do. Each value is copied once, from the socket's buffer to the array that the caller
 * gets. It is used on its channel's loop.
 */
abstract class PeerLink extends ChannelInboundHandlerAdapter {
  /** Waits for the answer about one key. */
  interface Waiter {
    /** The value, or null for a key that has none, and for a write. */
    void answered(byte @Nullable [] value);

    void failed(Throwable cause);
  }

  static final int LINE_END = 0x0d0a;

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final Channel channel;
  private final Runnable flusher = this::flush;
  private @Nullable ByteBuf unsent;
  private byte @Nullable [] value;
  private int filled;
  private int toSkip;
  private byte kind;
  private byte secondByte;
  private int number;

  PeerLink(Channel channel) {
    this.channel = channel;
  }

  /** Asks for keys. The caller then adds a waiter for each, with {@link #expect}. */
  abstract void get(byte[][] names);

  /** Writes a key, or with no value deletes it. The caller then adds a waiter. */
  abstract void put(byte[] name, byte @Nullable [] body);

  /**
   * A line has ended. It began with {@code first} and {@code second}, and its digits make {@code
   * digits}.
   */
  abstract void onLine(byte first, byte second, int digits) throws IOException;

  /** The value that {@link #readValue} announced has arrived. */
  void onValue(byte[] whole) {
    answer(whole);
  }

  final void expect(Waiter waiter) {
    if (channel.isActive()) {
      waiters.add(waiter);
    } else {
      waiter.failed(new IOException("the link to the server has closed"));
    }
  }

  final void answer(byte @Nullable [] found) {
    waiters.remove().answered(found);
  }

  final void readValue(int bytes) {
    value = new byte[bytes];
    filled = 0;
  }

  /** All that is written here in one turn of the loop shares a message. */
  final ByteBuf out() {
    if (unsent == null) {
      unsent = channel.alloc().ioBuffer();
      channel.eventLoop().execute(flusher);
    }
    return unsent;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure reaches exceptionCaught.
  final void flush() {
    ByteBuf message = unsent;
    unsent = null;
    if (message != null) {
      channel.writeAndFlush(message, channel.voidPromise());
    }
  }

  static ByteBuf writeNumberLine(ByteBuf out, int amount) {
    out.writeCharSequence(Integer.toString(amount), US_ASCII);
    return out.writeShort(LINE_END);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    ByteBuf in = (ByteBuf) message;
    try {
      while (in.isReadable()) {
        if (value != null) {
          fill(value, in);
        } else if (toSkip > 0) {
          toSkip--;
          in.skipBytes(1);
        } else {
          take(in.readByte());
        }
      }
    } finally {
      in.release();
    }
  }

  private void fill(byte[] partial, ByteBuf in) {
    int bytes = Math.min(in.readableBytes(), partial.length - filled);
    in.readBytes(partial, filled, bytes);
    filled += bytes;
    if (filled == partial.length) {
      value = null;
      toSkip = Short.BYTES;
      onValue(partial);
    }
  }

  private void take(byte next) throws IOException {
    if (kind == 0) {
      kind = next;
      secondByte = 0;
      number = 0;
      return;
    }
    secondByte = secondByte == 0 ? next : secondByte;
    if (next >= '0' && next <= '9') {
      number = 10 * number + next - '0';
    } else if (next == '\n') {
      byte first = kind;
      kind = 0;
      onLine(first, secondByte, number);
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the close.
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failAll(cause);
    context.close();
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    failAll(new IOException("the link to the server has closed"));
  }

  private void failAll(Throwable cause) {
    for (Waiter waiter = waiters.poll(); waiter != null; waiter = waiters.poll()) {
      waiter.failed(cause);
    }
  }
}
