package dev.rangefence.front;

import dev.rangefence.core.Bytes;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The value of the key in which a cluster records the one database that it reads (F15).
 *
 * @param run and {@code lineage} are those of a {@link Sight}
 * @param host where it was found, as the address spells it
 * @param formerHost where its predecessor was
 */
record Recorded(long cluster, long run, long lineage, String host, String formerHost) {
  Bytes toBytes() {
    return Bytes.utf8("%d %d %d %s %s".formatted(cluster, run, lineage, host, formerHost));
  }

  /** Empty unless it is this cluster's. A restored cluster has the key of its original. */
  static Optional<Recorded> in(@Nullable Bytes value, long cluster) {
    String[] words = value == null ? new String[0] : value.toUtf8().split(" ", -1);
    try {
      return words.length < 5 || Long.parseLong(words[0]) != cluster
          ? Optional.empty()
          : Optional.of(
              new Recorded(
                  cluster, Long.parseLong(words[1]), Long.parseLong(words[2]), words[3], words[4]));
    } catch (NumberFormatException damaged) {
      return Optional.empty();
    }
  }
}
