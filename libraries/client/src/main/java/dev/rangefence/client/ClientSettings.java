package dev.rangefence.client;

import dev.rangefence.core.Address;
import java.time.Duration;
import java.util.List;

/**
 * What {@link ClientBuilder} has collected, apart from the world that the client runs in.
 *
 * @param slabs what the memory for copies may grow by
 * @param maxGatheredBytes the most that reads may hold while they wait for their other keys
 */
record ClientSettings(
    List<Address> seeds,
    Duration readTimeout,
    Duration writeTimeout,
    Copies copies,
    long copyMemoryBytes,
    SlabSource slabs,
    long maxGatheredBytes) {
  /** Enough for a read of the most and the longest keys. */
  private static final long MIN_OPEN_READ_BYTES = 40 << 20;

  /** The most that open reads may take apart from their values. */
  long maxOpenReadBytes() {
    return Math.max(
        MIN_OPEN_READ_BYTES, Math.min(maxGatheredBytes, OpenOperations.MAX_WEIGHT_BYTES));
  }
}
