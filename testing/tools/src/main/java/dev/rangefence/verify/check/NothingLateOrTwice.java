package dev.rangefence.verify.check;

import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Promise 3, as far as a history shows it: the value of a refused write is never seen, and no value
 * has two versions, and no write that has ended undoes a later one. A former owner's write that
 * lands on a newer one lowers the version, which breaks promise 2 as well. One that lands on a
 * quiet key looks like any write of unknown outcome, so the scenarios that stall writes look for
 * those at storage.
 */
public final class NothingLateOrTwice implements Checker {
  @Override
  public Verdict check(History history) {
    String evidence =
        "%s refused writes, %s conflicts, %s of unknown outcome"
            .formatted(
                writes(history, Outcome.REFUSED),
                writes(history, Outcome.CONFLICT),
                writes(history, Outcome.UNKNOWN));
    return new Verdict(
        "no refused write is applied, and none twice",
        evidence,
        history.byKey().stream().map(NothingLateOrTwice::check).flatMap(Optional::stream).toList());
  }

  private static String writes(History history, Outcome outcome) {
    return Checker.count(
        history, operation -> operation.isWrite() && operation.outcome() == outcome);
  }

  private static Optional<Violation> check(List<Operation> operations) {
    Map<Long, Operation> settled = new HashMap<>();
    for (Operation put : operations) {
      if (put.kind() == Kind.PUT && put.outcome() != Outcome.UNKNOWN) {
        settled.put(put.value(), put);
      }
    }
    for (Operation read : operations) {
      if (!read.isWrite() && read.value() > 0) {
        Operation earlier = settled.computeIfAbsent(read.value(), _ -> read);
        if (earlier.outcome() != Outcome.OK) {
          return Optional.of(
              Violation.of("a write that was turned down was applied", earlier, read));
        }
        if (earlier.version() != read.version()) {
          return Optional.of(Violation.of("one write was applied twice", earlier, read));
        }
      }
    }
    return Overtaken.check(operations);
  }
}
