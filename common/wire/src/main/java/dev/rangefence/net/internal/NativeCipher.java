package dev.rangefence.net.internal;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import javax.net.ssl.SSLException;

/**
 * Calls BoringSSL directly, on the session that Netty's engine has set up.
 *
 * <p>The session gets a BIO of ours, which frees the engine's. So nothing may use the engine any
 * more, except to release it. The BIO is pointed at a buffer before each use.
 */
final class NativeCipher implements Cipher {
  /** For what the session writes while it reads, which is at most an alert. */
  private static final int ALERT_BYTES = 256;

  private final ReferenceCountedOpenSslEngine engine;
  private final long session;
  private final long bio;

  NativeCipher(ReferenceCountedOpenSslEngine engine) {
    this.engine = engine;
    this.session = engine.sslPointer();
    this.bio = SSL.bioNewByteBuffer(session, ALERT_BYTES);
  }

  @Override
  public void seal(ByteBuf plain, int count, ByteBuf sealed) throws SSLException {
    for (int left = count; left > 0; ) {
      int room = sealed.ensureWritable(left + (left >> 8) + ALERT_BYTES).writableBytes();
      SSL.bioSetByteBuffer(bio, Sockets.address(sealed) + sealed.writerIndex(), room, true);
      long end = Sockets.address(plain) + plain.readerIndex() + count;
      int taken;
      do {
        taken = SSL.writeToSSL(session, end - left, left);
        left -= Math.max(0, taken);
      } while (taken > 0 && left > 0);
      if (taken <= 0 && SSL.getError(session, taken) != SSL.SSL_ERROR_WANT_WRITE) {
        throw failure();
      }
      sealed.writerIndex(sealed.capacity() - SSL.bioLengthByteBuffer(bio));
    }
    plain.skipBytes(count);
  }

  @Override
  public boolean open(ByteBuf sealed, ByteBuf plain) throws SSLException {
    int count = sealed.readableBytes();
    plain.ensureWritable(count + RECORD_BYTES); // So the session never keeps a finished record.
    SSL.bioSetByteBuffer(bio, Sockets.address(sealed) + sealed.readerIndex(), count, false);
    sealed.skipBytes(count);
    long start = Sockets.address(plain);
    do {
      int made = SSL.readFromSSL(session, start + plain.writerIndex(), plain.writableBytes());
      if (made <= 0) {
        return wantsMore(SSL.getError(session, made));
      }
      plain.writerIndex(plain.writerIndex() + made);
    } while (SSL.bioLengthByteBuffer(bio) > 0);
    return true;
  }

  private static boolean wantsMore(int error) throws SSLException {
    if (error != SSL.SSL_ERROR_WANT_READ && error != SSL.SSL_ERROR_ZERO_RETURN) {
      throw failure();
    }
    return error == SSL.SSL_ERROR_WANT_READ;
  }

  private static SSLException failure() {
    String why = SSL.getLastError();
    SSL.clearError();
    return new SSLException(why);
  }

  @Override
  public void release() {
    engine.release();
  }
}
