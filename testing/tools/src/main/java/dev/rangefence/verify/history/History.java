package dev.rangefence.verify.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.rangefence.core.Key;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * All that was ever done to some keys, which were absent before, and the events meanwhile. Times
 * are by one clock.
 */
public record History(List<Operation> operations, List<Event> events) {
  /** The operations of each key. */
  public Collection<List<Operation>> byKey() {
    return operations.stream()
        .collect(groupingBy(Operation::key, LinkedHashMap<Key, List<Operation>>::new, toList()))
        .values();
  }
}
