package dev.rangefence.net.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** A socket whose peer is the test. */
class HeldSocket implements Socket {
  final ByteBuf unread = Unpooled.buffer();
  final ByteBuf written = Unpooled.buffer();
  Listener listener;

  /** How many more bytes it takes. */
  long roomBytes = Long.MAX_VALUE;

  @Override
  public void start(Listener listener) {
    this.listener = listener;
  }

  @Override
  public boolean read(ByteBuf into) {
    into.writeBytes(unread, Math.min(unread.readableBytes(), into.writableBytes()));
    return true;
  }

  @Override
  public void write(ByteBuf from) {
    int count = (int) Math.min(roomBytes, from.readableBytes());
    roomBytes -= count;
    written.writeBytes(from, count);
  }

  @Override
  public void await(int bytes) {}
}
