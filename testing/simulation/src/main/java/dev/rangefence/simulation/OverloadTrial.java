package dev.rangefence.simulation;

import static dev.rangefence.simulation.LoadedCluster.KEYS_PER_QUERY;
import static java.time.Duration.ofSeconds;

import dev.rangefence.core.Key;
import dev.rangefence.simulation.Calls.Span;
import dev.rangefence.testkit.SimProcess;
import java.util.List;
import java.util.Locale;

/** The overloads that a cluster must get through, each with its targets. */
enum OverloadTrial {
  COLD_KEYS,
  COLD_RESTART,
  THIRD_KILLED,
  HIT_FLOOD,
  WRITE_FLOOD,
  STALL;

  /** One measured number, and whether it meets its target. */
  record Figure(String name, double value, boolean met) {
    static Figure atLeast(double target, String name, double value) {
      return new Figure(name, value, value >= target);
    }

    static Figure atMost(double target, String name, double value) {
      return new Figure(name, value, value <= target);
    }

    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%s %.1f%s", name, value, met ? "" : " MISSED");
    }
  }

  private static final int CLIENTS = 30;

  /** A p99 under this is normal at these prices. */
  private static final int NORMAL_MILLIS = 250;

  List<Figure> run(LoadedCluster.Shape shape, long seed) {
    try (LoadedCluster cluster = new LoadedCluster(shape, seed)) {
      return switch (this) {
        case COLD_KEYS -> coldKeys(cluster, 4, false);
        case COLD_RESTART -> coldKeys(cluster, 10, true);
        case THIRD_KILLED -> thirdKilled(cluster);
        case HIT_FLOOD -> hitFlood(cluster);
        case WRITE_FLOOD -> writeFlood(cluster);
        case STALL -> stall(cluster);
      };
    }
  }

  /** Readers want keys that are not cached, so many times faster than storage can read. */
  private static List<Figure> coldKeys(LoadedCluster cluster, int times, boolean atRestart) {
    boolean large = cluster.shape.valueBytes() > 1000;
    int keys = large ? 10_000 : 30_000;
    cluster.load("cold", keys);
    Calls queries = queries(cluster, "cold", keys);
    cluster.chargeStorage(100_000, large ? 10_000_000 : 3_000_000);
    double capacity = storageReads(cluster, keys).capacity(64);
    cluster.nodes.caches.forEach(cluster.nodes::start);
    if (!atRestart) {
      cluster.world.runFor(ofSeconds(10));
      Traffic.spreadRanges(cluster.nodes);
    }
    cluster.chargeServers(keyNanos(cluster));
    var light = cluster.clients("light", 1);
    Calls hits = new Calls(cluster.world, cluster.reads(light, "warm", 200, 1));
    Calls writes = new Calls(cluster.world, cluster.writes(light, "own", 1000));
    if (!atRestart) {
      cluster.load("warm", 200);
      hits.offer(100, 10);
    }

    long startNanos = cluster.world.nowNanos();
    long entries = cluster.entries();
    queries.offer(times * capacity / KEYS_PER_QUERY, 10);
    writes.offer(10, 10);
    cluster.world.runFor(ofSeconds(5));
    double kept = (cluster.entries() - entries) / 5.0;
    cluster.world.runFor(ofSeconds(5));
    queries.offer(capacity / 4 / KEYS_PER_QUERY, 15);
    cluster.world.runFor(ofSeconds(21));

    Span flood = new Span(startNanos, 0, 10);
    return List.of(
        Figure.atLeast(70, "fills kept, % of capacity", 100 * kept / capacity),
        Figure.atLeast(
            100,
            "light calls done, %",
            Math.min(writes.percentDone(flood), atRestart ? 100 : hits.percentDone(flood))),
        recovery(queries, startNanos, 10));
  }

  private static Calls storageReads(LoadedCluster cluster, int keys) {
    return new Calls(
        cluster.world,
        () -> {
          Key key = Key.of("cold" + cluster.world.random().nextInt(keys));
          return cluster.nodes.observer.call(() -> cluster.nodes.observerStore.read(key));
        });
  }

  /** At 70% of the capacity for hits, which is more than two thirds of the servers have. */
  private static List<Figure> thirdKilled(LoadedCluster cluster) {
    Calls queries = hits(cluster);
    queries.offer(0.7 * queries.capacity(16 * CLIENTS), 22);
    cluster.world.runFor(ofSeconds(2));
    long killNanos = cluster.world.nowNanos();
    cluster.nodes.caches.subList(0, cluster.shape.servers() / 3).forEach(cluster.nodes::kill);
    cluster.world.runFor(ofSeconds(26));
    return List.of(
        Figure.atLeast(
            50, "answered in s 2-12, %", queries.percentDone(new Span(killNanos, 2, 12))),
        Figure.atLeast(100, "from s 15, %", queries.percentDone(new Span(killNanos, 15, 18))));
  }

  private static List<Figure> hitFlood(LoadedCluster cluster) {
    Calls queries = hits(cluster);
    double capacity = queries.capacity(16 * CLIENTS);
    long startNanos = cluster.world.nowNanos();
    queries.offer(4 * capacity, 12);
    cluster.world.runFor(ofSeconds(12));
    queries.offer(0.6 * capacity, 12);
    cluster.world.runFor(ofSeconds(18));
    return List.of(goodput(queries, startNanos, capacity), recovery(queries, startNanos, 12));
  }

  private static List<Figure> writeFlood(LoadedCluster cluster) {
    Calls flood =
        new Calls(cluster.world, cluster.writes(cluster.clients("bulk", CLIENTS), "bulk", 20_000));
    Calls polite =
        new Calls(cluster.world, cluster.writes(cluster.clients("polite", 1), "own", 1000));
    cluster.chargeStorage(400_000, 0);
    double capacity = flood.capacity(128);
    long startNanos = cluster.world.nowNanos();
    flood.offer(5 * capacity, 12);
    polite.offer(capacity / 200, 24);
    cluster.world.runFor(ofSeconds(12));
    flood.offer(0.5 * capacity, 12);
    cluster.world.runFor(ofSeconds(23));
    return List.of(
        Figure.atLeast(100, "polite done, %", polite.percentDone(new Span(startNanos, 0, 24))),
        Figure.atMost(250, "its p99 from s 3, ms", polite.p99Millis(new Span(startNanos, 3, 12))),
        goodput(flood, startNanos, capacity),
        Figure.atMost(0, "unknown", (double) flood.unknown()),
        recovery(flood, startNanos, 12));
  }

  /** Every process stands still for 10 s, while callers go on at 60% of the capacity. */
  private static List<Figure> stall(LoadedCluster cluster) {
    Calls queries = hits(cluster);
    queries.offer(0.6 * queries.capacity(16 * CLIENTS), 24);
    cluster.world.runFor(ofSeconds(2));
    long startNanos = cluster.world.nowNanos();
    cluster.world.processes().forEach(SimProcess::pause);
    cluster.world.runFor(ofSeconds(10));
    cluster.world.processes().forEach(SimProcess::resume);
    cluster.world.runFor(ofSeconds(18));
    return List.of(recovery(queries, startNanos, 10));
  }

  /** Queries for cached keys, where the servers' cores are the limit. */
  static Calls hits(LoadedCluster cluster) {
    int keys = cluster.shape.valueBytes() > 1000 ? 5000 : 15_000;
    cluster.load("k", keys);
    Calls queries = queries(cluster, "k", keys);
    cluster.chargeServers(keyNanos(cluster));
    cluster.chargeStorage(20_000, 100_000);
    return queries;
  }

  /** Gives a fleet of any size the same capacity. */
  private static long keyNanos(LoadedCluster cluster) {
    return 30_000L * cluster.shape.servers();
  }

  private static Calls queries(LoadedCluster cluster, String prefix, int keys) {
    return new Calls(
        cluster.world,
        cluster.reads(cluster.clients("app", CLIENTS), prefix, keys, KEYS_PER_QUERY));
  }

  private static Figure goodput(Calls calls, long startNanos, double capacity) {
    double done = calls.donePerSecond(new Span(startNanos, 0, 12));
    return Figure.atLeast(80, "goodput, % of capacity", 100 * done / capacity);
  }

  private static Figure recovery(Calls calls, long startNanos, int endSecond) {
    Span later = new Span(startNanos, endSecond + 10, endSecond + 12);
    return Figure.atMost(NORMAL_MILLIS, "p99 10 s later, ms", calls.p99Millis(later));
  }
}
