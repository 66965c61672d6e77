package dev.rangefence.verify.check;

import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import java.util.List;
import java.util.function.Predicate;

/** Judges a history by one promise. */
public interface Checker {
  /** The promises, in order. */
  List<Checker> PROMISES =
      List.of(
          new NothingLost(),
          new NothingStale(),
          new NothingLateOrTwice(),
          new OutagesEnd(),
          new NothingTorn());

  static List<Verdict> checkAll(History history) {
    return PROMISES.stream().map(checker -> checker.check(history)).toList();
  }

  Verdict check(History history);

  /** The number of operations that match, as text. */
  static String count(History history, Predicate<Operation> which) {
    return "%,d".formatted(history.operations().stream().filter(which).count());
  }
}
