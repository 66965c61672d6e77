package dev.rangefence.placement;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the nodes that lead badly: writes queue there for seconds on end, while most other nodes
 * commit as many for each group in a fraction of the time.
 *
 * <p>Only the comparison tells a slow machine from a busy cluster or a hot group, where another
 * leader would do no better. Refusals tell nothing, since senders keep an excess to themselves.
 */
final class SlowNodes {
  private static final Logger LOG = System.getLogger(SlowNodes.class.getName());
  private static final long SPAN_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int SLOW_SPANS = 3;

  /** A few slow writes say little, so a span under light load counts this many times less. */
  private static final int WEIGHT_OF_A_BUSY_SPAN = 40;

  /** Senders' windows keep a write's time in a flooded node at one to three times this. */
  private static final double SLOW_WRITE_MILLIS = 80;

  /** Fewer are a light load. A slow node's own rate is no guide. */
  private static final double LEAST_WRITES_PER_SECOND = 200;

  private static final int TIMES_QUICKER = 4;
  private static final double LIKE_SHARE_OF_WRITES = 0.75;

  /** A node that leads nothing cannot show that it has recovered, so it is tried again. */
  private static final Duration REST = Duration.ofMinutes(5);

  private record Totals(long writes, long writeNanos, long atNanos) {}

  /** A node's writes in one span. The rate is for each group that it leads. */
  private record Pace(double perSecond, double meanMillis, long endNanos) {
    boolean outdoes(Pace other, double leastPerSecond) {
      return perSecond >= Math.max(leastPerSecond, LIKE_SHARE_OF_WRITES * other.perSecond)
          && TIMES_QUICKER * meanMillis <= other.meanMillis;
    }
  }

  private final Map<String, Totals> spanStarts = new HashMap<>();
  private final Map<String, Pace> paces = new HashMap<>();
  private final Map<String, Integer> slowSpans = new HashMap<>();
  private final Map<String, Long> restEndsNanos = new HashMap<>();

  /** Takes a node's running totals, which begin again when it restarts. */
  void hear(String node, int groupsLed, long writes, long writeNanos, long nowNanos) {
    Totals now = new Totals(writes, writeNanos, nowNanos);
    Totals start = spanStarts.computeIfAbsent(node, _ -> now);
    long spanNanos = nowNanos - start.atNanos();
    if (spanNanos < SPAN_NANOS) {
      return;
    }
    spanStarts.put(node, now);
    long count = writes - start.writes();
    if (count < 0 || groupsLed == 0) {
      slowSpans.remove(node);
    } else if (count > 0) {
      double meanMillis = (writeNanos - start.writeNanos()) / 1e6 / count;
      judge(node, new Pace(count * 1e9 / spanNanos / groupsLed, meanMillis, nowNanos));
    }
  }

  boolean isSlow(String node, long nowNanos) {
    return restEndsNanos.getOrDefault(node, nowNanos) - nowNanos > 0;
  }

  void forget(String node) {
    List.of(spanStarts, paces, slowSpans, restEndsNanos).forEach(map -> map.remove(node));
  }

  private void judge(String node, Pace pace) {
    paces.put(node, pace);
    int weight = lagsBehindTheOthers(pace, LEAST_WRITES_PER_SECOND) ? WEIGHT_OF_A_BUSY_SPAN : 1;
    if (!lagsBehindTheOthers(pace, 0)) {
      // Under light load chance decides who gets more writes, so that clears nobody.
      if (pace.meanMillis() < SLOW_WRITE_MILLIS || pace.perSecond() >= LEAST_WRITES_PER_SECOND) {
        slowSpans.remove(node);
      }
    } else if (slowSpans.merge(node, weight, Integer::sum) >= SLOW_SPANS * WEIGHT_OF_A_BUSY_SPAN
        && !isSlow(node, pace.endNanos())) {
      restEndsNanos.put(node, pace.endNanos() + REST.toNanos());
      LOG.log(
          Level.WARNING,
          "placement: {0} takes {1} ms for a write, far longer than other storage nodes, so they"
              + " lead in its place for {2} minutes: check its CPU and its disk",
          node,
          Math.round(pace.meanMillis()),
          REST.toMinutes());
    }
  }

  private boolean lagsBehindTheOthers(Pace own, double theirLeastPerSecond) {
    if (own.meanMillis() < SLOW_WRITE_MILLIS) {
      return false;
    }
    paces.values().removeIf(pace -> own.endNanos() - pace.endNanos() > 2 * SPAN_NANOS);
    int others = paces.size() - 1;
    long quicker =
        paces.values().stream().filter(pace -> pace.outdoes(own, theirLeastPerSecond)).count();
    return 2 * quicker > others;
  }
}
