package dev.rangefence.front;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Judges the hosts of the address by the cluster's record (F16). It only chooses: that a choice
 * leaves no read stale is up to {@link Succession}.
 *
 * @param recorded null if the cluster has recorded no database
 * @param sights by host, what those that answer have last said
 * @param unheard the hosts whose first login has not ended
 */
record Heirs(
    long cluster, @Nullable Recorded recorded, Map<String, Sight> sights, Set<String> unheard) {
  private static final String COMMAND = "'rangefence front release'";
  private static final String TAKEN =
      "the database serves another cluster. To take it over, run " + COMMAND;

  /** Whether the cluster should now record the database at this host. */
  boolean shouldSucceed(String host) {
    Sight sight = sights.get(host);
    if (sight == null || !isHeir(sight)) {
      return false;
    } else if (recorded == null || (sight.isWanted() && !sight.takesWrites())) {
      return true;
    }
    // A drill that writes nothing must not take the place of a primary that still answers.
    return (unheard.isEmpty() || host.equals(recorded.host()))
        && sights.values().stream()
            .filter(other -> isRecorded(other) || isHeir(other))
            .allMatch(other -> other.run() == sight.run());
  }

  /** A former primary is none, also after a restart: it lacks its successor's commits. */
  private boolean isHeir(Sight sight) {
    if (!sight.isPrimary() || isRecorded(sight)) {
      return false;
    } else if (recorded == null) {
      // If the record is lost, a database that this cluster has read may be a former primary.
      return !sight.isHeldBy(cluster) && !sight.isHeldByAnother(cluster);
    } else if (sight.isHeldByAnother(cluster)) {
      return sight.descendsFrom(recorded.run(), cluster);
    }
    return sight.descendsFrom(recorded.run(), cluster)
        || (sight.isNewlyMade() && (sight.hasFence() || !isBefore(sight, recorded)))
        || followsAgain(sights.get(recorded.host()), sight);
  }

  private static boolean isBefore(Sight sight, Recorded recorded) {
    Long lineage = sight.lineage();
    return lineage != null
        && lineage >> Integer.SIZE == recorded.lineage() >> Integer.SIZE
        && lineage < recorded.lineage();
  }

  /** After a drill, its host is made a standby of the true primary again. */
  private boolean followsAgain(@Nullable Sight standby, Sight primary) {
    return standby != null && !standby.isPrimary() && standby.hasTheHistoryOf(primary);
  }

  boolean isRecorded(Sight sight) {
    return recorded != null && sight.isPrimary() && sight.run() == recorded.run();
  }

  /** Whether another cluster has taken this one's database over. */
  boolean isTaken(Sight sight) {
    return sight.isHeldByAnother(cluster)
        && sight.takesWrites()
        && !sight.descendsFrom(sight.run(), cluster);
  }

  Optional<String> recordedHost() {
    return hostsWhere(this::isRecorded).stream().findFirst();
  }

  /** Why not even the recorded database may be read, if so. */
  Optional<String> objection() {
    if (recorded == null) {
      return Optional.of(whyNoneIsRead());
    } else if (!hostsWhere(sight -> isRecorded(sight) && isTaken(sight)).isEmpty()) {
      return Optional.of(TAKEN);
    }
    List<String> rivals =
        hostsWhere(sight -> !isRecorded(sight) && (sight.takesWrites() || isHeir(sight)));
    if (!rivals.isEmpty()) {
      return Optional.of(
          recordedHost()
              .map(host ->
                  "%s and %s each answer as the primary, so stop the former one"
                      .formatted(host, String.join(" and ", rivals)))
              .orElseGet(this::whyNoneIsRead));
    }
    return unheard.contains(recorded.formerHost()) && !recorded.formerHost().equals(recorded.host())
        ? Optional.of(recorded.formerHost() + " was the primary before, and has yet to answer")
        : Optional.empty();
  }

  /** For a server whose sessions do not reach the recorded database. */
  String whyNoneIsRead() {
    List<String> formers = hostsWhere(sight -> sight.isPrimary() && !isHeir(sight));
    if (formers.isEmpty() || recordedHost().isPresent() || !hostsWhere(this::isHeir).isEmpty()) {
      return "the address now leads to another primary";
    } else if (hostsWhere(sight -> sight.isHeldByAnother(cluster)).containsAll(formers)) {
      return TAKEN;
    }
    return (recorded == null
            ? "the cluster has lost its record of the primary. If that is %s, run %s"
            : "%s answers as a primary, but the cluster has gone on to another, which does not."
                + " Bring that back, or give up its commits with %s")
        .formatted(formers.getFirst(), COMMAND);
  }

  private List<String> hostsWhere(Predicate<Sight> test) {
    return sights.entrySet().stream()
        .filter(each -> test.test(each.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
