package dev.rangefence.cli.backup;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.rangefence.core.Interval;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * What one backup consists of. Positions are cut into a fixed number of parts, and each part is a
 * stack of layers, of which later backups share the lower ones.
 *
 * @param instant when the view was opened, by the clock of the machine that took the backup
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
record Manifest(int format, String clusterId, String instant, List<Part> parts) {
  static final int FORMAT = 1;
  static final List<Interval> PARTS = Interval.ALL.divide(256);

  /**
   * One interval of positions.
   *
   * @param keys the keys that have a value
   * @param bytes their keys' and values' bytes
   * @param layers oldest first
   */
  record Part(long keys, long bytes, List<Layer> layers) {
    static final Part EMPTY = new Part(0, 0, List.of());
  }

  /** The keys that changed, in the order of a scan, and their values, back to back. */
  record Layer(Checksummed keys, Checksummed values) {
    long bytes() {
      return keys.bytes() + values.bytes();
    }
  }

  /** A file, by its path in the backup's folder. */
  record Checksummed(String file, long bytes, String sha256) {}

  Manifest {
    if (parts.size() != PARTS.size()) {
      throw new IllegalArgumentException("it has " + parts.size() + " parts");
    }
  }

  static Manifest empty(String clusterId) {
    return new Manifest(FORMAT, clusterId, "", Collections.nCopies(PARTS.size(), Part.EMPTY));
  }

  long keys() {
    return parts.stream().mapToLong(Part::keys).sum();
  }

  long bytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }

  List<Layer> layers() {
    return parts.stream().flatMap(part -> part.layers().stream()).toList();
  }

  String describe(int number) {
    return String.format(
        Locale.ROOT,
        "backup %d: %,d keys, %.1f MB, as of %s",
        number,
        keys(),
        bytes() / 1e6,
        instant);
  }
}
