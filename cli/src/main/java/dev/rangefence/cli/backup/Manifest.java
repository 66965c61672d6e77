package dev.rangefence.cli.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.rangefence.core.Interval;
import dev.rangefence.store.directory.Reconciliation;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * What one backup consists of. Positions are cut into a fixed number of parts, and each part is a
 * stack of layers, of which later backups share the lower ones.
 *
 * @param instant when the view was opened, by the clock of the machine that took the backup
 * @param missing the positions that had no storage group, and of whose keys it has none
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
record Manifest(
    int format,
    String clusterId,
    String instant,
    List<Part> parts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Interval> missing) {
  /**
   * Format 2 adds missing positions, and 3 compressed values. A backup has the lowest that will do,
   * so that an earlier release refuses only what it could not read.
   */
  static final int FORMAT = 3;

  static final List<Interval> PARTS = Interval.ALL.divide(256);

  /**
   * One interval of positions.
   *
   * @param keys the keys that have a value
   * @param bytes their keys' and values' bytes, as they are stored
   * @param layers oldest first
   * @param compressed whether any value is
   */
  record Part(
      long keys,
      long bytes,
      List<Layer> layers,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean compressed) {
    static final Part EMPTY = new Part(0, 0, List.of(), false);

    /** Of its files' contents. */
    String hash() {
      return DigestUtils.sha256Hex(
          layers.stream().map(it -> it.keys().sha256() + it.values().sha256()).toList().toString());
    }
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
    return of(clusterId, "", Collections.nCopies(PARTS.size(), Part.EMPTY), List.of());
  }

  static Manifest of(String clusterId, String instant, List<Part> parts, List<Interval> missing) {
    int plain = missing.isEmpty() ? 1 : 2;
    int format = parts.stream().anyMatch(Part::compressed) ? FORMAT : plain;
    return new Manifest(format, clusterId, instant, parts, missing);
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
        "backup %d: %,d keys, %.1f MB, as of %s%s",
        number,
        keys(),
        bytes() / 1e6,
        instant,
        missing.isEmpty() ? "" : ", WITHOUT " + Reconciliation.describe(missing));
  }
}
