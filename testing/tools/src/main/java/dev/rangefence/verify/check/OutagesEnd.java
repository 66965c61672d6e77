package dev.rangefence.verify.check;

import static java.util.Comparator.comparingLong;

import dev.rangefence.verify.history.History;
import java.util.List;

/** Promise 4: no key is slowed or refused for more than 30 s, counted from the fault. */
public final class OutagesEnd implements Checker {
  /** An answer that takes longer than this counts as an outage too. */
  public static final long SLOW_NANOS = 1_000_000_000;

  static final long LIMIT_NANOS = 30_000_000_000L;

  @Override
  public Verdict check(History history) {
    List<Outage> outages = Outage.in(history);
    String evidence =
        outages.stream()
            .max(comparingLong(Outage::nanos))
            .map(longest ->
                "the longest outage of a key took %.1f s".formatted(longest.nanos() / 1e9))
            .orElse("no operation failed or took over a second");
    return new Verdict(
        "no range is out for more than 30 s",
        evidence,
        outages.stream()
            .filter(outage -> outage.nanos() > LIMIT_NANOS)
            .map(outage ->
                Violation.of(
                    "out for %s%.1f s"
                        .formatted(outage.ended() ? "" : "over ", outage.nanos() / 1e9),
                    outage.first(),
                    outage.last()))
            .toList());
  }
}
