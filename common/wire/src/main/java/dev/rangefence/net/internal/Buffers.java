package dev.rangefence.net.internal;

import io.netty.buffer.ByteBuf;

/** Where a {@link Wire} gets empty buffers, on any thread. */
interface Buffers {
  /** Bytes go through the cipher in pieces of this size, so that both forms fit a core's cache. */
  int PIECE_BYTES = 256 << 10;

  /** To encode into, until it is given back. */
  ByteBuf takeBatch();

  void giveBack(ByteBuf batch);

  /** For what has been received, until this thread asks again. */
  ByteBuf plain();

  /** For TLS records, until this thread asks again. */
  ByteBuf sealed();
}
