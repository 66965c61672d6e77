package dev.rangefence.verify.scenario;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.ClusterStatus;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Loops;
import dev.rangefence.verify.load.RecordedClient;
import dev.rangefence.verify.load.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * The control plane at full size: 1,000 real cache servers, 600 clients and 64,000 ranges. The
 * cluster grows from three servers under load, ranges move, the leading controller is killed, and
 * then a tenth of the servers.
 *
 * <p>The short form has 50 servers. It reports the speed of moves without judging it, since it is
 * meant for small, shared machines.
 */
final class ThousandServers implements Scenario {
  private static final int RANGES_PER_SERVER = 64;
  private static final int MAX_SERVERS_PER_BUNDLE = 100;
  private static final int KEYS_PER_ONLOOKER = 6;

  /** In key operations a second. Evening out gives no more ranges to a server that is busier. */
  private static final double HOT_LOAD = 500;

  private static final Duration MOVE_LIMIT = Duration.ofMillis(20);
  private static final Duration TAKEOVER_LIMIT = Duration.ofSeconds(15);
  private static final Duration GROWTH_LIMIT = Duration.ofMinutes(5);

  @Override
  public String name() {
    return "thousand-servers";
  }

  private static int servers(Settings settings) {
    return settings.isShort() ? 50 : 1000;
  }

  /** The fault proxy is left out, since one process cannot hold all the connections. */
  @Override
  public ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    return new ClusterSpec(usual.firstPort(), false, false, usual.storeUrl(), usual.roles())
        .withSetting(Role.CONTROLLER, "ranges", RANGES_PER_SERVER * servers(settings));
  }

  @Override
  public Traffic traffic(Settings settings) {
    return Traffic.USUAL.withKeys(16_384).withRates(500, 100);
  }

  @Override
  public boolean hasLinkedServer() {
    return false;
  }

  @Override
  public void play(Run run) {
    List<CacheServerBundle> bundles = grow(run);
    addOnlookers(run);
    churn(run, 500);
    churn(run, 5000);
    failOver(run, bundles);
    kill(run, bundles.getFirst());
  }

  /** The first bundle holds a tenth of the servers. */
  private static List<CacheServerBundle> grow(Run run) {
    int total = servers(run.settings());
    long startNanos = run.step("the cluster grows to " + total + " cache servers", () -> {});
    List<CacheServerBundle> bundles = new ArrayList<>();
    for (int missing = total - run.cluster().nodes(Role.CACHE).size(); missing > 0; ) {
      int size = bundles.isEmpty() ? total / 10 : Math.min(missing, MAX_SERVERS_PER_BUNDLE);
      bundles.add(run.keep(new CacheServerBundle(run, "bundle" + (bundles.size() + 1), size)));
      missing -= size;
    }
    Evenness evenness = new Evenness();
    boolean even =
        Waiting.until(GROWTH_LIMIT, () -> evenness.holds(run.admin().status().join(), total));
    ClusterStatus status = run.admin().status().join();
    run.expect(
        "the ranges spread over " + total + " servers",
        even,
        "%,d servers, after %,d moves".formatted(status.servers().size(), status.moves()));
    run.figure("growth_seconds", (run.recorder().nanos() - startNanos) / 1e9);
    return bundles;
  }

  /**
   * Every server must have its share of the ranges, give or take a quarter. The sharder takes
   * ranges from a server with a hot key, so that one may lack as many as were taken since it last
   * had enough, and no more.
   */
  private static final class Evenness {
    private static final int LEAST = RANGES_PER_SERVER * 3 / 4;
    private static final int MOST = RANGES_PER_SERVER * 5 / 4;

    private final Map<String, Integer> relievedWhenFull = new HashMap<>();

    boolean holds(ClusterStatus status, int servers) {
      status.servers().stream()
          .filter(server -> server.ranges() >= LEAST)
          .forEach(server -> relievedWhenFull.put(server.name(), server.relieved()));
      double meanLoad =
          status.servers().stream().mapToDouble(ClusterStatus.Server::load).sum() / servers;
      return status.servers().size() == servers
          && status.unsettledRanges() == 0
          && status.servers().stream().allMatch(server -> hasItsShare(server, status, meanLoad));
    }

    private boolean hasItsShare(
        ClusterStatus.Server server, ClusterStatus status, double meanLoad) {
      boolean hot =
          server.load() > Math.max(HOT_LOAD, 2 * meanLoad)
              && status.hotKeys().stream().anyMatch(key -> key.owner().equals(server.name()));
      int taken = server.relieved() - relievedWhenFull.getOrDefault(server.name(), 0);
      return server.state() == ClusterStatus.State.UP
          && server.ranges() >= Math.max(1, LEAST - (hot ? taken : 0))
          && server.ranges() <= MOST;
    }
  }

  /**
   * Makes up the number of clients with ones that each follow the whole map, and read a few of the
   * load's keys once a second. If all read everything, they would need 600,000 connections.
   */
  private static void addOnlookers(Run run) {
    List<Address> servers =
        run.admin().status().join().servers().stream().map(ClusterStatus.Server::address).toList();
    int count = servers.size() * 6 / 10 - run.load().clients().size();
    Loops loops = run.keep(new Loops("onlookers", 4));
    List<Runnable> turns = new ArrayList<>();
    for (int i = 1; i <= count; i++) {
      String name = "onlooker-" + i;
      List<Address> seeds = Stream.generate(() -> run.anyOf(servers)).limit(3).toList();
      RangefenceClient client =
          run.keep(
              RangefenceClient.builder(seeds)
                  .name(name)
                  .warmUp(Duration.ZERO)
                  .loop(loops.next())
                  .build());
      client.ready().join();
      RecordedClient sender = new RecordedClient(name, client, run.recorder());
      List<Key> keys =
          Stream.generate(() -> run.anyOf(run.load().keys())).limit(KEYS_PER_ONLOOKER).toList();
      turns.add(() -> run.load().read(sender, keys));
    }
    run.load().stream(
        count,
        _ -> {
          turns.getFirst().run();
          Collections.rotate(turns, 1);
        });
    run.figure("clients", count + run.load().clients().size());
  }

  private static void churn(Run run, int perMinute) {
    Duration duration = run.settings().duration(Duration.ofMinutes(1), Duration.ofSeconds(5));
    LocalNode leader = ClusterQueries.controllerLeader(run);
    Queue<Long> moveNanos = new ConcurrentLinkedQueue<>();
    Duration cpuBefore = cpuOf(leader);
    long startNanos = run.step("%,d moves a minute".formatted(perMinute), () -> {});
    try (Churner _ = Churner.start(run.cluster().access(), perMinute, perMinute, moveNanos::add)) {
      Waiting.sleep(duration);
    }
    double cores =
        (double) cpuOf(leader).minus(cpuBefore).toNanos() / (run.recorder().nanos() - startNanos);
    long[] sorted = moveNanos.stream().mapToLong(Long::longValue).sorted().toArray();
    long p99 = sorted[sorted.length * 99 / 100];
    String suffix = "_at_" + perMinute;
    run.figure("move_p50_ms" + suffix, sorted[sorted.length / 2] / 1e6);
    run.figure("move_p99_ms" + suffix, p99 / 1e6);
    run.figure("leader_cores" + suffix, cores);

    String rate = "at %,d moves a minute, ".formatted(perMinute);
    long failed = RecentOperations.since(run.recorder(), startNanos).reads().failures();
    run.expect(rate + "no read fails", failed == 0, failed + " keys failed");
    if (!run.settings().isShort()) {
      long due = (duration.toSeconds() - 1) * perMinute / 60;
      run.expect(rate + "they all complete", sorted.length >= due, sorted.length + " did");
      run.expectWithin(rate + "their p99 is within 20 ms", MOVE_LIMIT, p99);
      run.expect(rate + "the leader uses under one core", cores < 1, "%.2f".formatted(cores));
    }
  }

  private static void failOver(Run run, List<CacheServerBundle> bundles) {
    LocalNode leader = ClusterQueries.controllerLeader(run);
    long expiredBefore = run.admin().status().join().expiredLeases();
    bundles.forEach(CacheServerBundle::takeLeastLeaseLeft);
    try (Churner _ = run.churn(500)) {
      run.fault("kill the leading controller, " + leader, leader::kill);
      Waiting.sleep(Duration.ofSeconds(12));
    }
    long expired = run.admin().status().join().expiredLeases() - expiredBefore;
    Duration least =
        Collections.min(bundles.stream().map(CacheServerBundle::takeLeastLeaseLeft).toList());
    run.expect(
        "no lease is lost, or lapses, in a controller failover",
        expired == 0 && least.isPositive(),
        "%d expired; the closest had %,d ms left".formatted(expired, least.toMillis()));
    run.figure("least_lease_left_ms", least.toMillis());
    run.restart(leader);
  }

  private static void kill(Run run, CacheServerBundle bundle) {
    List<Key> keys = oneKeyInEachRange(run, Set.copyOf(bundle.names()));
    long killNanos = run.fault("kill " + bundle.names().size() + " cache servers", bundle::close);
    // The load tries each failed write again until it works.
    keys.forEach(key -> run.load().put(run.anyOf(run.load().clients()), key));
    Waiting.sleep(TAKEOVER_LIMIT);
    run.load().awaitRecovery();
    long resumedNanos =
        RecentOperations.since(run.recorder(), killNanos).writes().allAnsweredNanos(keys);
    long nanos = resumedNanos - killNanos;
    run.expectWithin(
        "each of their %,d ranges takes a write within 15 s".formatted(keys.size()),
        TAKEOVER_LIMIT,
        nanos);
    run.figure("takeover_seconds", nanos / 1e9);
  }

  private static List<Key> oneKeyInEachRange(Run run, Set<String> owners) {
    IntervalMap<RangeInfo> wanted = new IntervalMap<>();
    run.admin().ranges().join().stream()
        .filter(range -> owners.contains(range.owner()))
        // The range of a single hot position has no other key in it.
        .filter(range -> range.interval().share() > 1e-6)
        .forEach(range -> wanted.put(range.interval(), range));
    List<Key> keys = new ArrayList<>();
    run.newKeys("takeover")
        .takeWhile(_ -> !wanted.isEmpty())
        .forEach(key -> {
          RangeInfo range = wanted.get(key.position());
          if (range != null) {
            wanted.remove(range.interval());
            keys.add(key);
          }
        });
    return keys;
  }

  private static Duration cpuOf(LocalNode node) {
    return ProcessHandle.of(node.pid().orElseThrow())
        .flatMap(process -> process.info().totalCpuDuration())
        .orElseThrow();
  }
}
