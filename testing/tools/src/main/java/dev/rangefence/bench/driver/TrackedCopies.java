package dev.rangefence.bench.driver;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.rangefence.bench.load.Query;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One client's copies under Valkey's {@code CLIENT TRACKING}. The drivers' own caches are LRU and
 * cannot pipeline, so these are kept by key in Caffeine, which serves Valkey better. Any thread.
 */
final class TrackedCopies {
  private static final byte[] NOT_FOUND = {};
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private final Cache<ByteBuffer, byte[]> copies;

  TrackedCopies(long bytes) {
    copies =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(bytes)
            .<ByteBuffer, byte[]>weigher(
                (name, value) -> ENTRY_OVERHEAD_BYTES + name.capacity() + value.length)
            .build();
  }

  /** Answers the query's key at {@code index} from a copy, and says whether there was one. */
  boolean answer(Query query, int index, byte[] name) {
    byte[] copy = copies.getIfPresent(ByteBuffer.wrap(name));
    if (copy != null) {
      query.answer(index, copy.length == 0 ? null : copy);
    }
    return copy != null;
  }

  void keep(byte[] name, byte @Nullable [] value) {
    copies.put(ByteBuffer.wrap(name), value == null ? NOT_FOUND : value);
  }

  void drop(ByteBuffer name) {
    copies.invalidate(name);
  }
}
