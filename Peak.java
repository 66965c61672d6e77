package dev.rangefence.simulation;
import static java.time.Duration.ofSeconds;
import dev.rangefence.simulation.Calls.Span;
import java.util.*;
/** Throw-away: FAULT BYTES SHARE SEED */
public class Peak {
  public static void main(String[] a) {
    Simulate.silenceLogs();
    Arrays.stream(a).parallel().forEach(s -> { String[] w = s.split(","); run(w[0], Integer.parseInt(w[1]), Double.parseDouble(w[2]), Long.parseLong(w[3]), w.length > 4); });
  }
  static void run(String fault, int bytes, double share, long seed, boolean skew) {
    try (var c = new LoadedCluster(new LoadedCluster.Shape(9, 1, bytes, skew), seed)) {
      Calls q = OverloadTrial.hits(c);
      double capacity = q.capacity(480);
      if (share > 1) share /= capacity;
      q.offer(share * capacity, 32);
      c.world.runFor(ofSeconds(2));
      long at = c.world.nowNanos();
      if (fault.equals("third")) c.nodes.caches.subList(0, 3).forEach(c.nodes::kill);
      else { c.nodes.caches.forEach(c.nodes::kill); c.nodes.caches.forEach(c.nodes::start); c.chargeServers(270_000); }
      double taken = -1;
      for (int step = 1; step <= 360; step++) {
        c.world.runFor(java.time.Duration.ofMillis(100));
        if (taken < 0 && fault.equals("third")) {
          var map = c.nodes.cache(c.nodes.caches.getLast()).cache().shared().ownership().map();
          var r = new Random(1); boolean all = true;
          for (int i = 0; i < 2000; i++) { var o = map.ownerAt(r.nextLong()); all &= o != null && c.nodes.caches.subList(3, 9).stream().anyMatch(n -> dev.rangefence.testkit.SimWorld.addressOf(n).equals(o.address())); }
          if (all) taken = step / 10.0;
        }
      }
      double firstEnd = 1e9, lastEnd = 0; int failed = 0; Map<String, Integer> why = new TreeMap<>();
      try {
        var f = Calls.class.getDeclaredField("ended"); f.setAccessible(true);
        for (Object e : (List<?>) f.get(q)) {
          var ff = e.getClass().getDeclaredField("failure"); ff.setAccessible(true);
          var fe = e.getClass().getDeclaredField("endedNanos"); fe.setAccessible(true);
          double t = (fe.getLong(e) - at) / 1e9;
          if (ff.get(e) instanceof Throwable x && t > 0) { failed++; firstEnd = Math.min(firstEnd, t); lastEnd = Math.max(lastEnd, t); why.merge(x.getMessage().replaceAll("[0-9]+", ""), 1, Integer::sum); }
        }
      } catch (ReflectiveOperationException x) { throw new IllegalStateException(x); }
      StringBuilder b = new StringBuilder(); int last = 0;
      for (int s = 0; s < 30; s++) { double f = 100 - q.percentDone(new Span(at, s, s + 1)); if (f > 0) last = s + 1; b.append(String.format(" %.0f", Math.ceil(f))); }
      double p99 = q.p99Millis(new Span(at, 25, 30));
      double after = q.capacity(480);
      long[] reads = c.nodes.caches.stream().skip(fault.equals("third") ? 3 : 0).mapToLong(n -> c.nodes.cache(n).cache().shared().entries().count()).toArray();
      System.out.printf("%s %dB %s %.2f seed %d: cap %.0f after %.0f (%.0f%%) last %d p99 %.0f |%s | taken %.1f failures %.1f..%.1f = %.2f s of load %s%n", fault, bytes, skew ? "skew" : "even", share, seed, capacity, after, 100 * after / capacity, last, p99, b, taken, failed == 0 ? 0 : firstEnd, lastEnd, failed / (share * capacity), why);
    }
  }
}
