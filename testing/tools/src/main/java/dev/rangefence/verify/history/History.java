package dev.rangefence.verify.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import dev.rangefence.core.Key;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * All that was ever done to some keys, which were absent before, and the events meanwhile. Times
 * are by one clock.
 */
public record History(List<Operation> operations, List<Event> events) {
  /** The operations of each key. A key whose data was destroyed counts as a new one from then. */
  public List<List<Operation>> byKey() {
    return lives().stream()
        .flatMap(life ->
            life.operations.stream()
                .collect(
                    groupingBy(Operation::key, LinkedHashMap<Key, List<Operation>>::new, toList()))
                .values()
                .stream())
        .toList();
  }

  public NavigableSet<Long> timesOf(Event.Kind kind) {
    return events.stream()
        .filter(event -> event.kind() == kind)
        .map(Event::atNanos)
        .collect(toCollection(TreeSet::new));
  }

  /**
   * Cuts this wherever all data was destroyed. Until a new cluster has acknowledged its first
   * write, nothing tells it from the old one's outage, in which leases still serve. So what was
   * observed until then is left out.
   */
  public List<History> lives() {
    List<History> lives = new ArrayList<>();
    History rest = this;
    for (long endNanos : timesOf(Event.Kind.DATA_DESTROYED)) {
      lives.add(rest.where(operation -> operation.startNanos() < endNanos));
      rest = rest.where(operation -> operation.startNanos() >= endNanos);
      long firstCommitNanos =
          rest.operations.stream()
              .filter(Operation::isCommit)
              .mapToLong(Operation::endNanos)
              .min()
              .orElse(Long.MAX_VALUE);
      rest = rest.where(op -> !op.isObservation() || op.startNanos() > firstCommitNanos);
    }
    lives.add(rest);
    return lives;
  }

  private History where(Predicate<Operation> which) {
    return new History(operations.stream().filter(which).toList(), events);
  }
}
