package dev.rangefence.simulation;

import static dev.rangefence.simulation.Violation.Check.DELETES_LAST;
import static dev.rangefence.simulation.Violation.Check.WHOLE_LOAD;

import dev.rangefence.cache.owner.Openness;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds storage, and what applications read, to the promises of a load (I9). */
final class LoadWitness {
  private final SimCluster cluster;
  private final List<List<Key>> sources;
  private final Set<Key> deleting = new HashSet<>();
  private final Set<Key> deleted = new LinkedHashSet<>();
  private @Nullable Violation violation;
  private boolean opened;

  /** No two {@code sources} share a key. */
  LoadWitness(SimCluster cluster, List<List<Key>> sources) {
    this.cluster = cluster;
    this.sources = sources;
  }

  void onDeleteSent(Key key) {
    deleting.add(key);
  }

  void onDeleted(Key key) {
    deleted.add(key);
  }

  void onRead(Key key, Versioned answer) {
    if (!isOpenAnywhere() || (!answer.found() && isStored(key) && !deleting.contains(key))) {
      violation = new Violation(WHOLE_LOAD, "an application read " + answer + " for " + key);
    }
  }

  boolean hasSeenADelete() {
    return !deleted.isEmpty();
  }

  boolean isStored(Key key) {
    return !cluster.oracle.current(key).isAbsent();
  }

  /** Whether any server has ever taken the cluster for open. */
  boolean isOpenAnywhere() {
    opened |=
        cluster.caches.stream()
            .anyMatch(it -> cluster.cache(it).ownership().openness() == Openness.OPEN);
    return opened;
  }

  void check() {
    if (violation != null) {
      throw violation;
    }
    for (Key key : deleted) {
      if (isStored(key)) {
        throw new Violation(DELETES_LAST, key + " is back");
      }
    }
    Predicate<Key> loaded = key -> isStored(key) || deleting.contains(key);
    if (isOpenAnywhere()
        && (sources.stream().noneMatch(keys -> keys.stream().allMatch(loaded))
            || sources.stream().filter(keys -> keys.stream().anyMatch(this::isStored)).count()
                > 1)) {
      throw new Violation(WHOLE_LOAD, "the cluster is open, and storage is not one whole source");
    }
  }
}
