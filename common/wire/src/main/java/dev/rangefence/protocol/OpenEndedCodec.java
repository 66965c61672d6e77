package dev.rangefence.protocol;

import dev.rangefence.core.Key;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Lengths;
import dev.rangefence.core.codec.MalformedException;
import dev.rangefence.core.codec.UnknownCaseException;
import dev.rangefence.core.internal.Limits;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Lets the cache protocol grow within one version, so that applications need not upgrade together
 * with the servers.
 *
 * <ul>
 *   <li>Any message may end with optional fields, each a number (one byte), a length and that many
 *       bytes. They come in the order of their numbers, and a reader skips those that it does not
 *       know. Number 1 is a {@link ServerTime}, 2 a {@link RecallCount}, 3 a request's flag, which
 *       has no bytes, 4 a key, 5 the digests of a write's {@link Fingerprint}s, 6 an {@link
 *       AbsenceColumn}, 7 a read's timeout, 8 a {@link WarrantyField}, 9 a write's {@link
 *       Request.Present}, and 10 the indexes of a read's crowded keys, or an answer's {@link
 *       CrowdVerdict}s. A field that says something of each key is a column, in the order of the
 *       keys.
 *   <li>A message of an unknown type, with an unknown case inside, or without a field that a
 *       promise rests on, is read as {@link Request.Unsupported}. A server refuses that request and
 *       keeps the link. A client closes the link, since the message could be a recall: a server may
 *       send a new type of reply only to a client that has asked for it.
 * </ul>
 */
record OpenEndedCodec(Codec<CacheMessage> known) implements Codec<CacheMessage> {
  private static final int FLAG = 3;
  private static final int KEY_FIELD = 4;
  private static final Codec<Key> KEY = Codec.of(Key.class);

  static void writeFlag(boolean set, ByteBuf out) {
    if (set) {
      out.writeByte(FLAG).writeByte(0);
    }
  }

  static boolean readFlag(ByteBuf in) {
    return enterField(FLAG, 0, in);
  }

  /** A key's own form is a length and its bytes, as a field's must be. */
  static void writeOptionalKey(@Nullable Key key, ByteBuf out) {
    if (key != null) {
      KEY.write(key, out.writeByte(KEY_FIELD));
    }
  }

  static @Nullable Key readOptionalKey(ByteBuf in) {
    return isNext(KEY_FIELD, in) ? KEY.read(in.skipBytes(1)) : null;
  }

  /** Has a message read as {@link Request.Unsupported} unless a field that it needs is there. */
  static void require(boolean isThere) {
    if (!isThere) {
      throw new UnknownCaseException("the message lacks a field that a promise rests on");
    }
  }

  static boolean isNext(int number, ByteBuf in) {
    return in.isReadable() && in.getByte(in.readerIndex()) == number;
  }

  /** Moves past the head of an optional field of a fixed size, if that field is next. */
  static boolean enterField(int number, int bytes, ByteBuf in) {
    if (!isNext(number, in)) {
      return false;
    }
    if (in.skipBytes(1).readByte() != bytes) {
      throw new MalformedException("optional field " + number + " must have " + bytes + " bytes");
    }
    return true;
  }

  @Override
  public void write(CacheMessage message, ByteBuf out) {
    known.write(message, out);
  }

  @Override
  public CacheMessage read(ByteBuf in) {
    CacheMessage message;
    try {
      message = known.read(in);
    } catch (UnknownCaseException e) {
      in.skipBytes(in.readableBytes());
      return new Request.Unsupported();
    }
    while (in.isReadable()) {
      in.skipBytes(1);
      in.skipBytes(Lengths.read(in, Limits.MAX_FRAME_BYTES, 1));
    }
    return message;
  }
}
