package dev.rangefence.verify.check;

import static java.util.Comparator.comparingLong;

import dev.rangefence.core.Key;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Timeframes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks a run that several machines recorded, once in the time of each. */
public final class AcrossMachines {
  private AcrossMachines() {}

  /** Returns one verdict for each promise. The times in a proof are by its observer's clock. */
  public static List<Verdict> check(List<History> histories, Timeframes frames) {
    List<Checker> ofOrder =
        List.of(new NothingLost(), new NothingStale(), new NothingLateOrTwice(), new NothingTorn());
    List<List<Verdict>> byObserver = new ArrayList<>();
    for (int observer = 0; observer < histories.size(); observer++) {
      History all = frames.seenFrom(observer);
      byObserver.add(ofOrder.parallelStream().map(checker -> checker.check(all)).toList());
    }
    List<Verdict> verdicts = new ArrayList<>();
    for (int i = 0; i < ofOrder.size(); i++) {
      int promise = i;
      verdicts.add(merge(byObserver.stream().map(own -> own.get(promise)).toList()));
    }
    // Widened operations would look slow, and a machine needs nobody else's to time an outage.
    History worst =
        histories.stream()
            .max(
                comparingLong(
                    own -> Outage.in(own).stream().mapToLong(Outage::nanos).max().orElse(0)))
            .orElseThrow();
    verdicts.add(verdicts.size() - 1, new OutagesEnd().check(worst));
    return verdicts;
  }

  private static Verdict merge(List<Verdict> verdicts) {
    Map<Key, Violation> byKey = new LinkedHashMap<>();
    verdicts.forEach(
        verdict -> verdict.violations().forEach(found -> byKey.putIfAbsent(found.key(), found)));
    Verdict first = verdicts.getFirst();
    return new Verdict(first.name(), first.evidence(), List.copyOf(byKey.values()));
  }
}
