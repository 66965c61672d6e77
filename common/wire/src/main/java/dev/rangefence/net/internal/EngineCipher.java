package dev.rangefence.net.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/** Uses any provider's engine, where there is no {@link NativeCipher}. */
final class EngineCipher implements Cipher {
  private final SSLEngine engine;

  /** The start of a record, since the JDK's engine takes only whole ones. */
  private ByteBuf unfinished = Unpooled.EMPTY_BUFFER;

  /** The engine's answer to a change of keys, which leaves ahead of the next bytes. */
  private final ByteBuf owed = Unpooled.buffer(0);

  EngineCipher(SSLEngine engine) {
    this.engine = engine;
  }

  @Override
  public void seal(ByteBuf plain, int count, ByteBuf sealed) throws SSLException {
    if (owed.isReadable()) {
      sealed.writeBytes(owed);
      owed.clear();
    }
    ByteBuffer from = plain.nioBuffer(plain.readerIndex(), count);
    while (from.hasRemaining()) {
      wrap(from, sealed);
    }
    plain.skipBytes(count);
  }

  private void wrap(ByteBuffer from, ByteBuf sealed) throws SSLException {
    SSLEngineResult result = engine.wrap(from, roomIn(sealed, from.remaining()));
    if (result.bytesProduced() == 0) {
      throw new SSLException("the session takes no more: " + result.getStatus());
    }
    sealed.writerIndex(sealed.writerIndex() + result.bytesProduced());
  }

  @Override
  public boolean open(ByteBuf sealed, ByteBuf plain) throws SSLException {
    if (unfinished.isReadable()) {
      boolean lasts = unwrap(unfinished.discardReadBytes().writeBytes(sealed), plain);
      if (!unfinished.isReadable()) {
        unfinished.release();
        unfinished = Unpooled.EMPTY_BUFFER;
      }
      return lasts;
    }
    boolean lasts = unwrap(sealed, plain);
    if (sealed.isReadable()) {
      unfinished = sealed.alloc().directBuffer(RECORD_BYTES).writeBytes(sealed);
    }
    return lasts;
  }

  private boolean unwrap(ByteBuf sealed, ByteBuf plain) throws SSLException {
    ByteBuffer from = sealed.nioBuffer();
    while (from.hasRemaining()) {
      SSLEngineResult result = engine.unwrap(from, roomIn(plain, from.remaining()));
      sealed.skipBytes(result.bytesConsumed());
      plain.writerIndex(plain.writerIndex() + result.bytesProduced());
      if (result.getStatus() == Status.CLOSED) {
        return false;
      } else if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
        engine.getDelegatedTask().run();
      } else if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        answer();
      } else if (result.bytesConsumed() + result.bytesProduced() == 0) {
        break;
      }
    }
    return true;
  }

  /** After a damaged record, Netty's engine first gives its alert, and throws when asked again. */
  private void answer() throws SSLException {
    ByteBuffer nothing = ByteBuffer.allocate(0);
    wrap(nothing, owed);
    int more = engine.wrap(nothing, roomIn(owed, 0)).bytesProduced();
    owed.writerIndex(owed.writerIndex() + more);
  }

  private static ByteBuffer roomIn(ByteBuf buffer, int bytes) {
    buffer.ensureWritable(bytes + RECORD_BYTES);
    return buffer.nioBuffer(buffer.writerIndex(), buffer.writableBytes());
  }

  @Override
  public void release() {
    unfinished.release();
    owed.release();
    ReferenceCountUtil.release(engine);
  }
}
