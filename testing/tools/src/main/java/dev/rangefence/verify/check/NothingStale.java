package dev.rangefence.verify.check;

import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import java.util.List;
import java.util.Optional;

/** Promise 2: every key is linearizable, and every value read is intact. */
public final class NothingStale implements Checker {
  @Override
  public Verdict check(History history) {
    List<Optional<Violation>> keys = history.byKey().stream().map(Linearizability::check).toList();
    String evidence =
        "%s answers about %,d keys"
            .formatted(Checker.count(history, Operation::isObservation), keys.size());
    return new Verdict(
        "no read is stale: each key is linearizable",
        evidence,
        keys.stream().flatMap(Optional::stream).toList());
  }
}
