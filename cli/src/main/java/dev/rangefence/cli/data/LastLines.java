package dev.rangefence.cli.data;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.load.Buckets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.IOConsumer;

/**
 * Knows which entries of a file a later one replaces, at one bit of heap for each. It finds them by
 * 128 bits of each key's SHA-256, which wait in temporary files.
 */
final class LastLines {
  private static final int ENTRIES_PER_BUCKET = 100_000;
  private static final int MAX_BUCKETS = 256;

  private record KeyHash(long high, long low) {}

  private final BitSet replaced = new BitSet();

  /**
   * @param file gives each of about {@code entries}, in order
   */
  LastLines(long entries, Path scratch, IOConsumer<Consumer<Entry>> file) throws IOException {
    try (Buckets buckets =
        new Buckets(Math.clamp(entries / ENTRIES_PER_BUCKET, 1, MAX_BUCKETS), scratch)) {
      file.accept(entry -> {
        ByteBuffer hash = ByteBuffer.wrap(DigestUtils.sha256(Raw.array(entry.key())));
        long high = hash.getLong();
        buckets.add(high, high, hash.getLong(), entry.number());
      });
      buckets.forEach((numbers, count) -> {
        Map<KeyHash, Long> latest = new HashMap<>();
        for (long left = count; left > 0; left -= 3) {
          KeyHash key = new KeyHash(numbers.readLong(), numbers.readLong());
          Long earlier = latest.put(key, numbers.readLong());
          if (earlier != null) {
            replaced.set(Math.toIntExact(earlier));
          }
        }
      });
    }
  }

  boolean isLast(Entry entry) {
    return !replaced.get(Math.toIntExact(entry.number()));
  }
}
