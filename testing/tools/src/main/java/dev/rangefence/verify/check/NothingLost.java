package dev.rangefence.verify.check;

import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.List;
import java.util.Optional;

/**
 * Promise 1: what storage itself holds in the end fits the writes that were acknowledged. A key
 * that was written but never audited fails, since nothing shows that its writes survived.
 */
public final class NothingLost implements Checker {
  @Override
  public Verdict check(History history) {
    String evidence =
        "%s acknowledged writes, %s keys read back from storage"
            .formatted(
                Checker.count(history, Operation::isCommit),
                Checker.count(history, operation -> operation.kind() == Kind.AUDIT));
    return new Verdict(
        "no acknowledged write is lost",
        evidence,
        history.byKey().stream().map(NothingLost::check).flatMap(Optional::stream).toList());
  }

  private static Optional<Violation> check(List<Operation> operations) {
    if (operations.stream().noneMatch(operation -> operation.kind() == Kind.AUDIT)) {
      return operations.stream()
          .filter(Operation::isCommit)
          .findFirst()
          .map(write -> Violation.of("storage was never read back", write));
    }
    // Without what came from caches, a stale answer cannot be mistaken for a loss.
    return Linearizability.check(
        operations.stream()
            .filter(operation ->
                operation.kind() == Kind.AUDIT
                    || (operation.isWrite() && operation.outcome() != Outcome.CONFLICT))
            .map(Operation::withoutCondition)
            .toList());
  }
}
