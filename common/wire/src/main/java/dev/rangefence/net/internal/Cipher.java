package dev.rangefence.net.internal;

import io.netty.buffer.ByteBuf;
import javax.net.ssl.SSLException;

/** A TLS session whose handshake is over. Its {@link Wire} makes one call at a time. */
interface Cipher {
  /** The most that one record takes, in either form. */
  int RECORD_BYTES = 17 << 10;

  /** Takes {@code count} bytes from {@code plain}, and appends their records to {@code sealed}. */
  void seal(ByteBuf plain, int count, ByteBuf sealed) throws SSLException;

  /**
   * Takes all of {@code sealed}, and appends what its records hold. It keeps an unfinished one.
   *
   * @return false if the other end has closed the session
   */
  boolean open(ByteBuf sealed, ByteBuf plain) throws SSLException;

  /** The last call. */
  void release();
}
