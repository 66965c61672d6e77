package dev.rangefence.protocol;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.UnknownCaseException;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Stands for a list of keys and their versions. It depends on nothing else, so one server can check
 * a listing that another gave. Nobody can find two lists that match, even by choosing the keys.
 *
 * @param keys how many there are
 * @param digest the SHA-256 of the digest before the last key, that key's version, and that key
 */
public record Fingerprint(int keys, Bytes digest) {
  public static final Fingerprint EMPTY = new Fingerprint(0, Bytes.wrap(new byte[Long.BYTES]));

  /** The number of keys, negated, and the digest. */
  static final Codec<Fingerprint> CODEC =
      Codec.of(
          (print, out) -> out.writeInt(-print.keys).writeBytes(Raw.array(print.digest)),
          Fingerprint::readFrom);

  private static final int DIGEST_BYTES = 32;

  public Fingerprint {
    if (keys < 0) {
      throw new IllegalArgumentException("not a number of keys: " + keys);
    }
  }

  /** A positive number of keys comes with a hash that can be fooled, so its write is refused. */
  private static Fingerprint readFrom(ByteBuf in) {
    int negatedKeys = in.readInt();
    if (negatedKeys > 0) {
      throw new UnknownCaseException("Fingerprint", negatedKeys);
    }
    byte[] digest = new byte[negatedKeys == 0 ? Long.BYTES : DIGEST_BYTES];
    in.readBytes(digest);
    return new Fingerprint(-negatedKeys, Bytes.wrap(digest));
  }

  /** The fingerprint of this list with one more key at its end. */
  public Fingerprint plus(Key key, Version version) {
    MessageDigest sha;
    try {
      sha = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
    sha.update(
        ByteBuffer.allocate(DIGEST_BYTES + Long.BYTES)
            .put(Raw.array(digest))
            .putLong(DIGEST_BYTES, version.value())
            .array());
    return new Fingerprint(keys + 1, Bytes.wrap(sha.digest(Raw.array(key))));
  }
}
