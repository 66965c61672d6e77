package dev.rangefence.cache.keys;

/**
 * What the {@link Mark}s of one shard share, to serve reads that overlap writes: their questions to
 * storage, and the room for the values that are being replaced. On the shard's loop.
 */
final class Overlaps {
  private static final int CONCURRENT_BATCHES = 4;
  private static final long MAX_KEPT_BYTES = 16 << 20;

  private final VersionChecks versions;
  private long keptBytes;

  Overlaps(Shard shard) {
    this.versions = new VersionChecks(shard, CONCURRENT_BATCHES, 0);
  }

  void ask(VersionChecks.Check check) {
    versions.ask(check);
  }

  /** Takes room for a value, if there is any. */
  boolean keep(int bytes) {
    boolean fits = keptBytes + bytes <= MAX_KEPT_BYTES;
    keptBytes += fits ? bytes : 0;
    return fits;
  }

  void release(int bytes) {
    keptBytes -= bytes;
  }
}
