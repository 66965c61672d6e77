package dev.rangefence.load;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Raw;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * A set of keys with their values, reduced to a count and a sum of hashes. Two sets can so be
 * compared in any order, and with no memory for their keys. For any thread.
 */
public final class Contents {
  private long keys;
  private BigInteger sum = BigInteger.ZERO;

  /** Add each key once. */
  public void add(Key key, Bytes value) {
    MessageDigest digest = DigestUtils.getSha256Digest();
    update(digest, key, value);
    add(new BigInteger(1, digest.digest()));
  }

  private synchronized void add(BigInteger hash) {
    keys++;
    sum = sum.add(hash);
  }

  /** Feeds one entry to {@code digest}, so that no other entries give the same bytes. */
  private static void update(MessageDigest digest, Key key, Bytes value) {
    digest.update(ByteBuffer.allocate(8).putInt(key.length()).putInt(value.length()).array());
    digest.update(key.bytes().asBuffer());
    digest.update(Raw.array(Compression.expand(value)));
  }

  synchronized long keys() {
    return keys;
  }

  synchronized BigInteger sum() {
    return sum;
  }
}
