package dev.rangefence.verify.scenario;

import static java.util.stream.Collectors.groupingBy;

import dev.rangefence.core.Key;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Recorder;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The operations that began after some moment and have ended, and what they say of how soon service
 * resumed.
 */
public record RecentOperations(long fromNanos, List<Operation> operations) {
  public static RecentOperations since(Recorder recorder, long fromNanos) {
    return new RecentOperations(
        fromNanos, recorder.since(fromNanos).filter(operation -> !operation.isOpen()).toList());
  }

  public RecentOperations where(Predicate<Operation> which) {
    return new RecentOperations(fromNanos, operations.stream().filter(which).toList());
  }

  public RecentOperations reads() {
    return where(operation -> operation.kind() == Kind.READ);
  }

  public RecentOperations writes() {
    return where(Operation::isWrite);
  }

  public RecentOperations of(Collection<Key> keys) {
    Set<Key> wanted = Set.copyOf(keys);
    return where(operation -> wanted.contains(operation.key()));
  }

  public List<RecentOperations> byClient() {
    return operations.stream().collect(groupingBy(Operation::client)).values().stream()
        .map(own -> new RecentOperations(fromNanos, own))
        .toList();
  }

  public long longestNanos() {
    return operations.stream()
        .mapToLong(each -> each.endNanos() - each.startNanos())
        .max()
        .orElse(0);
  }

  public long failures() {
    return operations.stream().filter(operation -> !operation.wasAnswered()).count();
  }

  /**
   * When the last of {@code keys} got its first answer, or {@link Long#MAX_VALUE} if one never did.
   */
  public long allAnsweredNanos(Collection<Key> keys) {
    RecentOperations own = of(keys);
    return keys.stream()
        .mapToLong(key -> own.of(List.of(key)).answerTimes().min().orElse(Long.MAX_VALUE))
        .max()
        .orElseThrow();
  }

  /** The longest time without any answer that began before {@code untilNanos}. */
  public long longestSilenceNanos(long untilNanos) {
    long longest = 0;
    long last = fromNanos;
    for (long next : answerTimes().sorted().toArray()) {
      if (last < untilNanos) {
        longest = Math.max(longest, next - last);
        last = next;
      }
    }
    return last < untilNanos ? Long.MAX_VALUE : longest;
  }

  private LongStream answerTimes() {
    return operations.stream().filter(Operation::wasAnswered).mapToLong(Operation::endNanos);
  }
}
