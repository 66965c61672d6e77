package dev.rangefence.verify.history;

import dev.rangefence.verify.history.Operation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Puts histories from several machines into the time of one of them, without assuming that their
 * clocks agree.
 *
 * <p>However wrong the system may be, a value cannot be read before its write began. So each read
 * of another machine's value ties the two clocks together, in one direction. A foreign operation is
 * widened until those ties prove that it lies inside, which can hide a violation but never make one
 * up. Between ties, the monotonic clocks are assumed to run at the same rate to within {@code
 * drift}; with a drift of 1, nothing at all is assumed. With a drift of 0 the offset never changes,
 * so the tightest ties hold at all times, even before the first and after the last.
 */
public final class Timeframes {
  /** Stands for "unknown", with room left for arithmetic. */
  private static final long FAR = Long.MAX_VALUE / 4;

  private record Origin(int machine, long startNanos) {}

  /**
   * A write began at {@code sentNanos} on one machine, and was seen by {@code seenNanos} on
   * another.
   */
  private record Tie(long sentNanos, long seenNanos) {}

  private record Direction(int writer, int reader) {}

  private final List<History> histories;
  private final double slowestRate;
  private final Map<Direction, List<Tie>> ties = new HashMap<>();

  public Timeframes(List<History> histories, double drift) {
    if (!(drift >= 0 && drift <= 1)) {
      throw new IllegalArgumentException("the drift must be between 0 and 1");
    }
    this.histories = histories;
    this.slowestRate = 1 - drift;
    Map<Long, Origin> origins = new HashMap<>();
    for (int machine = 0; machine < histories.size(); machine++) {
      for (Operation put : histories.get(machine).operations()) {
        if (put.kind() == Kind.PUT
            && origins.put(put.value(), new Origin(machine, put.startNanos())) != null) {
          throw new IllegalArgumentException(
              "two histories hold the same write: was a file given twice?");
        }
      }
    }
    for (int machine = 0; machine < histories.size(); machine++) {
      for (Operation read : histories.get(machine).operations()) {
        Origin origin = read.isWrite() ? null : origins.get(read.value());
        if (origin != null && origin.machine != machine) {
          ties.computeIfAbsent(new Direction(origin.machine, machine), _ -> new ArrayList<>())
              .add(new Tie(origin.startNanos, read.endNanos()));
        }
      }
    }
  }

  /** Every machine's operations in the time of {@code observer}, whose own stay exact. */
  public History seenFrom(int observer) {
    List<Operation> all = new ArrayList<>(histories.get(observer).operations());
    for (int other = 0; other < histories.size(); other++) {
      if (other != observer) {
        Conversion conversion = new Conversion(other, observer);
        for (Operation foreign : histories.get(other).operations()) {
          all.add(
              foreign.between(
                  conversion.earliest(foreign.startNanos()),
                  foreign.isOpen()
                      ? conversion.earliest(foreign.startNanos())
                      : conversion.latest(foreign.endNanos())));
        }
      }
    }
    return new History(all, histories.get(observer).events());
  }

  /**
   * How closely machines can place each other's writes: the median width that a moment takes on. A
   * read on one machine that is stale by less than this, against a write on another, may pass.
   */
  public long medianBlurNanos() {
    List<Long> widths = new ArrayList<>();
    for (int other = 0; other < histories.size(); other++) {
      Conversion conversion = new Conversion(other, (other + 1) % histories.size());
      histories.get(other).operations().stream()
          .filter(Operation::isCommit)
          .forEach(write ->
              widths.add(
                  conversion.latest(write.endNanos()) - conversion.earliest(write.endNanos())));
    }
    return widths.stream().sorted().skip(widths.size() / 2).findFirst().orElse(FAR);
  }

  /** Each map holds, by foreign time, the tightest offset that any tie on that side of it gives. */
  private final class Conversion {
    private final TreeMap<Long, Long> after = new TreeMap<>();
    private final TreeMap<Long, Long> before = new TreeMap<>();

    Conversion(int from, int to) {
      for (Tie tie : ties.getOrDefault(new Direction(to, from), List.of())) {
        after.merge(tie.seenNanos, tie.sentNanos - slowed(tie.seenNanos), Math::max);
      }
      for (Tie tie : ties.getOrDefault(new Direction(from, to), List.of())) {
        before.merge(tie.sentNanos, tie.seenNanos - slowed(tie.sentNanos), Math::min);
      }
      long[] best = {-FAR, FAR};
      after.replaceAll((_, offset) -> best[0] = Math.max(best[0], offset));
      before.descendingMap().replaceAll((_, offset) -> best[1] = Math.min(best[1], offset));
      if (slowestRate == 1) {
        after.put(Long.MIN_VALUE, best[0]);
        after.replaceAll((_, _) -> best[0]);
        before.put(Long.MAX_VALUE, best[1]);
        before.replaceAll((_, _) -> best[1]);
      }
    }

    long earliest(long foreignNanos) {
      Map.Entry<Long, Long> tie = after.floorEntry(foreignNanos);
      return tie == null ? -FAR : tie.getValue() + slowed(foreignNanos);
    }

    long latest(long foreignNanos) {
      Map.Entry<Long, Long> tie = before.ceilingEntry(foreignNanos);
      return tie == null ? FAR : tie.getValue() + slowed(foreignNanos);
    }

    private long slowed(long nanos) {
      return (long) (nanos * slowestRate);
    }
  }
}
