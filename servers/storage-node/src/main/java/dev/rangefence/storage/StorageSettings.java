package dev.rangefence.storage;

import java.nio.file.Path;

/**
 * How a storage node is set up.
 *
 * @param folder where its replicas live
 * @param splitBytes the size above which a tablet splits
 * @param cacheBytes memory for the blocks of recently read records
 * @param faultTesting whether it obeys an order to drop its guards
 */
public record StorageSettings(Path folder, long splitBytes, long cacheBytes, boolean faultTesting) {
  private static final long SMALLEST_BYTES = 64 << 10;

  public StorageSettings {
    if (splitBytes < SMALLEST_BYTES || cacheBytes < SMALLEST_BYTES) {
      throw new IllegalArgumentException(
          "the split size and the cache size must be at least 64 KiB");
    }
  }

  public static StorageSettings defaults(Path folder) {
    return new StorageSettings(folder, 256 << 20, 256 << 20, false);
  }

  public StorageSettings withSplitBytes(long bytes) {
    return new StorageSettings(folder, bytes, cacheBytes, faultTesting);
  }

  public StorageSettings withCacheBytes(long bytes) {
    return new StorageSettings(folder, splitBytes, bytes, faultTesting);
  }

  public StorageSettings withFaultTesting(boolean allowed) {
    return new StorageSettings(folder, splitBytes, cacheBytes, allowed);
  }
}
