package dev.rangefence.simulation;
import static java.time.Duration.*;
import dev.rangefence.simulation.Calls.Span;
import dev.rangefence.protocol.CacheStats.Count;
import java.util.*;
public class Trace {
  public static void main(String[] a) {
    Simulate.silenceLogs();
    try (var c = new LoadedCluster(new LoadedCluster.Shape(9, 1, 500, false), 1)) {
      Calls q = OverloadTrial.hits(c);
      double capacity = q.capacity(480);
      Map<String,Integer> seen = new TreeMap<>();
      for (String n : c.nodes.caches.subList(3, 9)) c.nodes.process(n).core().chargeForContent(m -> {
        seen.merge(m.getClass().getSimpleName(), 1, Integer::sum);
        if (m instanceof dev.rangefence.protocol.Request.Read r) { seen.merge("keys", r.asks().size(), Integer::sum); return 270_000L * r.asks().size(); }
        return 0; });
      q.offer(Double.parseDouble(a[0]) * capacity, 14);
      c.world.runFor(ofSeconds(1));
      long at = c.world.nowNanos();
      Map<Count,Long> was = new EnumMap<>(Count.class);
      for (int s = -1; s < 11; s++) {
        if (s == 1) c.nodes.caches.subList(0, 3).forEach(c.nodes::kill);
        seen.clear();
        if (s >= 0) c.world.runFor(ofSeconds(1));
        StringBuilder b = new StringBuilder();
        for (Count k : Count.values()) { long v = c.nodes.caches.subList(3, 9).stream().mapToLong(n -> c.nodes.cache(n).cache().count(k)).sum(); long d = v - was.getOrDefault(k, 0L); was.put(k, v); if (d > 20) b.append(" " + k + "=" + d); }
        if (s >= 0) System.out.printf("s%d done %.0f |%s | %s%n", s - 1, q.donePerSecond(new Span(at, s, s + 1)), b, seen);
      }
    }
  }
}
