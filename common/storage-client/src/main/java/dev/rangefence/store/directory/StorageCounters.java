package dev.rangefence.store.directory;

/**
 * What a storage node has done as a leader since its process started.
 *
 * @param fencedWrites writes refused for a token below the guard, or for lost guards
 * @param partialInstalls installs that reached past the end of their tablet (G3)
 * @param shed requests refused because too many were waiting
 */
public record StorageCounters(
    long reads, long writes, long fencedWrites, long installs, long partialInstalls, long shed) {
  public static final StorageCounters ZERO = new StorageCounters(0, 0, 0, 0, 0, 0);

  public StorageCounters plus(StorageCounters other) {
    return new StorageCounters(
        reads + other.reads,
        writes + other.writes,
        fencedWrites + other.fencedWrites,
        installs + other.installs,
        partialInstalls + other.partialInstalls,
        shed + other.shed);
  }
}
