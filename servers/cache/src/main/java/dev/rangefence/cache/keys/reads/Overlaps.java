package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;

/**
 * What the {@link Mark}s of one shard share, to serve reads that overlap writes: their questions to
 * storage, and the room for the values that are being replaced. On the shard's loop.
 */
public final class Overlaps {
  private static final int CONCURRENT_BATCHES = 4;
  private static final long MAX_KEPT_BYTES = 16 << 20;
  private static final int CHEAP_BYTES = 2048;
  private static final int PLACES = 4096;

  /** The hashes of keys that were lately read while marked. */
  private final int[] overlapped = new int[PLACES];

  private final VersionChecks versions;
  private long keptBytes;

  public Overlaps(Loop loop, Store store, Counters counters) {
    this.versions = new VersionChecks(loop, store, counters, CONCURRENT_BATCHES, 0);
  }

  void ask(VersionChecks.Check check) {
    versions.ask(check);
  }

  void noteReader(Key key) {
    overlapped[key.hashCode() & (PLACES - 1)] = key.hashCode();
  }

  /**
   * Takes room for a copy of the key's value, if that is likely to be used. Most writes meet no
   * reader, and a copy for each would be a quarter of a server's garbage.
   */
  boolean keep(Key key, int bytes) {
    boolean wanted =
        bytes <= CHEAP_BYTES || overlapped[key.hashCode() & (PLACES - 1)] == key.hashCode();
    boolean fits = wanted && keptBytes + bytes <= MAX_KEPT_BYTES;
    keptBytes += fits ? bytes : 0;
    return fits;
  }

  void release(int bytes) {
    keptBytes -= bytes;
  }
}
