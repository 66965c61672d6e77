package dev.rangefence.simulation;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Loop;
import dev.rangefence.simulation.Violation.Check;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.Sighting.Instance;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stand-in for PostgreSQL, which restarts, fails over and goes back. A former primary may live on
 * beside it. It is also the oracle: no call may get through to a copy that lacks what a client was
 * told.
 */
final class SimDatabase {
  /** One running server. */
  record Host(DatabaseCopy copy, Instance now) {}

  /** The processes that reach only the former primary. */
  final Set<String> stranded = new HashSet<>();

  /** Whether the former primary answers a recovery. */
  boolean formerAnswers;

  /** Whether a new login would lead to another server than the open connections do. */
  boolean nameHasMoved;

  /** The instance that the name has moved away from, if any. */
  long left = -1;

  /** The processes that cannot reach it. */
  final Set<String> cutOff = new HashSet<>();

  /** What each request and each answer takes beyond its usual time. */
  long extraNanos;

  /** Why it refuses a write for what it holds, as a constraint or a full disk does. */
  Function<Write, Optional<WriteResult.Reason>> objection = _ -> Optional.empty();

  private final List<DatabaseCopy> copies = new ArrayList<>();
  private final Map<Key, NavigableSet<Version>> told = new LinkedHashMap<>();
  private final Set<Map.Entry<Key, Version>> givenUp = new HashSet<>();
  private DatabaseCopy copy;
  private @Nullable Host former;
  private long instance = 1;
  private long lineage = 1;
  private long usedInstance;

  SimDatabase(Loop loop) {
    copy = new DatabaseCopy(loop);
    copies.add(copy);
  }

  DatabaseCopy copy() {
    return copy;
  }

  Instance now() {
    return new Instance(instance, lineage, copy.level());
  }

  Host hostOf(String process) {
    return former != null && stranded.contains(process) ? former : new Host(copy, now());
  }

  /** It takes no more commits, since its standby has left it. */
  Optional<Host> former() {
    return Optional.ofNullable(former);
  }

  /** Call it just before a {@link #failOver}. */
  void keepAsFormer() {
    former = new Host(copy, now());
  }

  void dropFormer() {
    former = null;
    stranded.clear();
  }

  void restart() {
    instance++;
  }

  /**
   * Loses the last commits, on the same timeline. The result brings back the copy that has them.
   */
  Runnable rollBack(int commits) {
    DatabaseCopy whole = copy;
    long formerLineage = lineage;
    use(copy.without(commits), lineage);
    copies.add(copy);
    return () -> {
      dropFormer();
      use(whole, formerLineage);
    };
  }

  /** Like {@link #rollBack}, on a new timeline. A standby that lacks nothing was synchronous. */
  Runnable failOver(int commits) {
    Runnable bringBack = rollBack(commits);
    lineage = instance;
    return bringBack;
  }

  private void use(DatabaseCopy next, long itsLineage) {
    restart();
    copy = next;
    lineage = itsLineage;
  }

  /** An operator gives up all that the present copy lacks, also what is yet to reach a client. */
  void giveUpLosses() {
    for (DatabaseCopy other : copies) {
      other.versions().stream()
          .filter(each -> !copy.versions().contains(each))
          .forEach(givenUp::add);
    }
  }

  /** A call has passed a gate. */
  void onUse() {
    if (usedInstance != instance) {
      usedInstance = instance;
      told.forEach((key, versions) -> versions.forEach(version -> checkKept(key, version)));
    }
  }

  /** A client was told that {@code key} has this version. */
  void onTold(Key key, Version version) {
    if (!version.isAbsent()) {
      told.computeIfAbsent(key, _ -> new TreeSet<>()).add(version);
      if (usedInstance == instance) {
        checkKept(key, version);
      }
    }
  }

  /** The highest version that a client has been told so far. */
  Version lastTold(Key key) {
    return told.containsKey(key) ? told.get(key).last() : Version.ABSENT;
  }

  /** Checks a read, which began when {@code floor} was {@link #lastTold}. */
  void checkFresh(Key key, Version found, Version floor) {
    for (Version earlier : told.getOrDefault(key, new TreeSet<>()).headSet(floor, true)) {
      if ((found.isAbsent() || earlier.isAbove(found))
          && !givenUp.contains(Map.entry(key, earlier))) {
        throw new Violation(
            Check.HISTORY, "a read of %s gave %s, after %s".formatted(key, found, earlier));
      }
    }
  }

  /** No copy has had a write that was merged into a later one (C5). */
  private void checkKept(Key key, Version version) {
    Map.Entry<Key, Version> write = Map.entry(key, version);
    if (!copy.versions().contains(write)
        && !givenUp.contains(write)
        && copies.stream().anyMatch(other -> other.versions().contains(write))) {
      throw new Violation(
          Check.NO_SILENT_LOSS, "the database is in use without %s of %s".formatted(version, key));
    }
  }
}
