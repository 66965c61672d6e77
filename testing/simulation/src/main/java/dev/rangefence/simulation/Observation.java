package dev.rangefence.simulation;

import dev.rangefence.client.Condition;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.simulation.Violation.Check;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What one call shows of storage. All of it must be true at one instant since the call began, which
 * is strict serializability in storage's own order. Unlike a check of the history, this can tell
 * one absence of a key from another.
 */
final class Observation {
  private record Fact(String text, IntPredicate holdsAt) {}

  private final Timeline timeline;
  private final int start;
  private final List<Fact> facts = new ArrayList<>();

  Observation(Timeline timeline, int start) {
    this.timeline = timeline;
    this.start = start;
  }

  /** Throws too if an answer's version could not serve as a condition. */
  Observation read(List<Key> keys, List<Versioned> answers) {
    for (int i = 0; i < keys.size(); i++) {
      met(keys.get(i), Condition.ifVersion(answers.get(i).version()));
    }
    return this;
  }

  Observation met(Key key, Condition condition) {
    return add(
        key + " met " + condition,
        instant -> {
          Version version = timeline.versionAt(instant, key);
          return switch (condition) {
            case Condition.Always _ -> true;
            case Condition.IfAbsent _ -> version.equals(Version.ABSENT);
            case Condition.IfPresent _ -> !version.equals(Version.ABSENT);
            case Condition.IfVersion(Version expected) -> version.equals(expected);
          };
        });
  }

  Observation held(Prefix prefix, List<Listing.Item> items) {
    return add(prefix + " held " + items, at -> timeline.listAt(at, prefix).equals(items));
  }

  Observation listed(ListCursor cursor, Listing page) {
    return add(
        cursor + " gave " + page.items() + (page.next().isPresent() ? " and more" : ""),
        instant -> {
          List<Listing.Item> rest =
              timeline.listAt(instant, cursor.prefix()).stream()
                  .filter(it -> cursor.after().map(key -> it.key().compareTo(key) > 0).orElse(true))
                  .toList();
          return rest.stream().limit(cursor.limit()).toList().equals(page.items())
              && page.next().isPresent() == (rest.size() > cursor.limit());
        });
  }

  /**
   * The very next write was this one, or a later one of the same keys and token that it was merged
   * into (C5).
   */
  Observation wrote(Timeline.Step write) {
    Predicate<Timeline.Step> overwrites =
        next ->
            next.results().keySet().equals(write.results().keySet())
                && next.version().isAbove(write.version())
                && next.version().token().equals(write.version().token());
    return add(
        "then came " + write,
        instant -> timeline.stepAfter(instant).filter(overwrites.or(write::equals)).isPresent());
  }

  /** The observation that some fact of this one was false. */
  Observation negated() {
    return new Observation(timeline, start).add("not all of " + texts(), at -> !holdsAt(at));
  }

  void require(Check check) {
    if (IntStream.rangeClosed(start, timeline.now()).noneMatch(this::holdsAt)) {
      throw new Violation(
          check, "at no instant from %d to %d: %s".formatted(start, timeline.now(), texts()));
    }
  }

  private Observation add(String text, IntPredicate holdsAt) {
    facts.add(new Fact(text, holdsAt));
    return this;
  }

  private boolean holdsAt(int instant) {
    return facts.stream().allMatch(fact -> fact.holdsAt().test(instant));
  }

  private List<String> texts() {
    return facts.stream().map(Fact::text).toList();
  }
}
