package dev.rangefence.verify.check;

import static java.util.Comparator.comparingLong;

import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Finds a write of unknown outcome that undid a write which began after it had ended (C10), among
 * the operations of one key. A write that {@linkplain Operation#isOpen never ended} may land at any
 * time.
 */
final class Overtaken {
  private static final String WHAT = "a write that had ended undid a later one";

  private Overtaken() {}

  static Optional<Violation> check(List<Operation> operations) {
    return operations.stream().noneMatch(Overtaken::hasEndedInDoubt)
        ? Optional.empty()
        : checkPuts(operations).or(() -> checkDeletes(operations));
  }

  private static boolean hasEndedInDoubt(Operation operation) {
    return operation.isWrite() && operation.outcome() == Outcome.UNKNOWN && !operation.isOpen();
  }

  /** A put shows its version when it is read. No later write made or met a lower one. */
  private static Optional<Violation> checkPuts(List<Operation> operations) {
    Map<Long, Operation> doubtful = new HashMap<>();
    operations.stream()
        .filter(put -> put.kind() == Kind.PUT && hasEndedInDoubt(put))
        .forEach(put -> doubtful.put(put.value(), put));
    NavigableMap<Long, Operation> lastToStartUpTo =
        records(
            operations.stream().filter(write -> write.isWrite() && write.version() != 0).toList(),
            Operation::version,
            Operation::startNanos);
    for (Operation read : operations) {
      Operation put = read.isRead() && read.version() != 0 ? doubtful.get(read.value()) : null;
      Map.Entry<Long, Operation> before = lastToStartUpTo.lowerEntry(read.version());
      if (put != null && before != null && before.getValue().startNanos() > put.endNanos()) {
        return Optional.of(Violation.of(WHAT, put, before.getValue(), read));
      }
    }
    return Optional.empty();
  }

  /** An absence after a committed put needs a delete that had not ended when that put began. */
  private static Optional<Violation> checkDeletes(List<Operation> operations) {
    NavigableMap<Long, Operation> lastPutEndedBy =
        records(
            operations.stream().filter(put -> put.kind() == Kind.PUT && put.isCommit()).toList(),
            Operation::endNanos,
            Operation::startNanos);
    NavigableMap<Long, Operation> lastDeleteBegunBy =
        records(
            operations.stream()
                .filter(delete -> delete.kind() == Kind.DELETE)
                .filter(delete -> delete.isCommit() || delete.outcome() == Outcome.UNKNOWN)
                .map(delete -> delete.isOpen() ? delete.neverEnding() : delete)
                .toList(),
            Operation::startNanos,
            Operation::endNanos);
    for (Operation answer : operations) {
      Map.Entry<Long, Operation> put = lastPutEndedBy.lowerEntry(answer.startNanos());
      Map.Entry<Long, Operation> delete = lastDeleteBegunBy.floorEntry(answer.endNanos());
      if (answer.isObservation()
          && answer.version() == 0
          && put != null
          && delete != null
          && delete.getValue().endNanos() < put.getValue().startNanos()) {
        return Optional.of(Violation.of(WHAT, delete.getValue(), put.getValue(), answer));
      }
    }
    return Optional.empty();
  }

  /** Indexes by {@code key} the operations whose {@code time} is later than at any lower key. */
  private static NavigableMap<Long, Operation> records(
      List<Operation> operations, ToLongFunction<Operation> key, ToLongFunction<Operation> time) {
    NavigableMap<Long, Operation> records = new TreeMap<>();
    for (Operation next : operations.stream().sorted(comparingLong(key)).toList()) {
      if (records.isEmpty()
          || time.applyAsLong(next) > time.applyAsLong(records.lastEntry().getValue())) {
        records.put(key.applyAsLong(next), next);
      }
    }
    return records;
  }
}
