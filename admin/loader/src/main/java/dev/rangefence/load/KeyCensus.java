package dev.rangefence.load;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Raw;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Tells whether storage has a key that a source lacks, where the source may give a key many times.
 * It keeps 63 bits of each key's hash in temporary files, and sorts one file at a time. Keys may be
 * added on any thread.
 */
public final class KeyCensus implements Closeable {
  private static final int BUCKETS = 64;

  /** The last bit of an entry. A stored key thus sorts right after the same key of the source. */
  private static final long STORED = 1;

  private final Buckets buckets;

  public KeyCensus(Path folder) throws IOException {
    buckets = new Buckets(BUCKETS, folder);
  }

  public void addFromSource(Key key) {
    add(hashOf(key));
  }

  void addStored(Key key) {
    add(hashOf(key) | STORED);
  }

  boolean hasStranger() throws IOException {
    AtomicBoolean found = new AtomicBoolean();
    buckets.forEach((numbers, count) -> {
      long[] entries = new long[Math.toIntExact(count)];
      for (int i = 0; i < entries.length; i++) {
        entries[i] = numbers.readLong();
      }
      Arrays.sort(entries);
      for (int i = 0; i < entries.length; i++) {
        if ((entries[i] & STORED) != 0 && (i == 0 || (entries[i - 1] | STORED) != entries[i])) {
          found.set(true);
        }
      }
    });
    return found.get();
  }

  private static long hashOf(Key key) {
    return ByteBuffer.wrap(DigestUtils.sha256(Raw.array(key))).getLong() & ~STORED;
  }

  private void add(long entry) {
    buckets.add(entry >> 1, entry);
  }

  @Override
  public void close() throws IOException {
    buckets.close();
  }
}
