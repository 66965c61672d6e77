package dev.rangefence.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a list of keys and their versions. It depends on nothing else, so one server can check
 * a listing that another gave. Nobody can find two lists with one digest, even by choosing the
 * keys.
 *
 * @param keys how many there are
 * @param hash the sum of their hashes, which chosen keys can keep the same
 * @param digest the SHA-256 of the digest before the last key, that key's version, and that key. It
 *     travels in a field at the message's end, and is null only until that has been read.
 */
public record Fingerprint(int keys, long hash, @Nullable Bytes digest) {
  static final int DIGEST_BYTES = 32;
  private static final int TEXT_BYTES = Integer.BYTES + Long.BYTES + DIGEST_BYTES;

  public static final Fingerprint EMPTY = new Fingerprint(0, 0, Bytes.wrap(new byte[DIGEST_BYTES]));

  /** All but the digest. */
  static final Codec<Fingerprint> CODEC =
      Codec.of(
          (print, out) -> out.writeInt(print.keys).writeLong(print.hash), Fingerprint::readFrom);

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  public Fingerprint {
    if (keys < 0) {
      throw new IllegalArgumentException("not a number of keys: " + keys);
    }
  }

  private static Fingerprint readFrom(ByteBuf in) {
    int keys = in.readInt();
    return new Fingerprint(keys, in.readLong(), keys == 0 ? EMPTY.digest : null);
  }

  /** Undoes {@link #toText}, or throws {@link IllegalArgumentException}. */
  public static Fingerprint parse(String text) {
    if (text.length() != 2 * TEXT_BYTES) {
      throw new IllegalArgumentException("not the digest of a listing");
    }
    ByteBuffer parts = ByteBuffer.wrap(HexFormat.of().parseHex(text));
    byte[] digest = Arrays.copyOfRange(parts.array(), TEXT_BYTES - DIGEST_BYTES, TEXT_BYTES);
    return new Fingerprint(parts.getInt(), parts.getLong(), Bytes.wrap(digest));
  }

  /** For a program that checks the list later, or in another process. */
  public String toText() {
    ByteBuffer parts = ByteBuffer.allocate(TEXT_BYTES).putInt(keys).putLong(hash);
    return HexFormat.of().formatHex(parts.put(Raw.array(Objects.requireNonNull(digest))).array());
  }

  /** The fingerprint of this list with one more key at its end. */
  public Fingerprint plus(Key key, Version version) {
    MessageDigest sha = sha256();
    sha.update(Raw.array(Objects.requireNonNull(digest)));
    sha.update(ByteBuffer.allocate(Long.BYTES).putLong(version.value()).array());
    long ofKey = HASHER.hashBytesToLong(Raw.array(key));
    return new Fingerprint(
        keys + 1,
        hash + HASHER.hashLongLongToLong(ofKey, version.value()),
        Bytes.wrap(sha.digest(Raw.array(key))));
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
