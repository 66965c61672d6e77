package dev.rangefence.verify.scenario;

import static dev.rangefence.verify.scenario.Crowd.OVERLOADED;
import static dev.rangefence.verify.scenario.Crowd.anyOf;
import static dev.rangefence.verify.scenario.Crowd.noise;
import static dev.rangefence.verify.scenario.Crowd.store;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Timer;
import dev.rangefence.verify.scenario.Crowd.Action;
import dev.rangefence.verify.scenario.Crowd.Outcomes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Healthy nodes are asked for more than they can do, or hold. Only the surplus is refused, no
 * outcome is left unknown, no process ends, and a light client beside the crowd goes on reading.
 */
final class Surplus implements Scenario {
  private static final int TIMES_CAPACITY = 4;
  private static final int CROWD_THREADS = 2;
  private static final Duration NONE = Duration.ZERO;
  private static final List<String> SHORT_EPISODES =
      List.of("large-values", "writes", "bulk-load", "misses");

  @Override
  public String name() {
    return "surplus";
  }

  @Override
  public List<String> episodes() {
    return List.of("large-values", "writes", "bulk-load", "surge", "loaders", "misses");
  }

  /** Without the proxy, which would be the bottleneck. A quarter of the memory is for the heap. */
  @Override
  public ClusterSpec cluster(ClusterSpec usual, Settings settings) {
    return new ClusterSpec(usual.firstPort(), false, usual.tls(), usual.storeUrl(), usual.roles())
        .withSetting(Role.CACHE, "threads", 2)
        .withJvmOptions(Role.CACHE, "-XX:MaxRAM=8g");
  }

  @Override
  public boolean hasLinkedServer() {
    return false; // It would share a process with the crowd.
  }

  @Override
  public void play(Run run) {
    List<String> chosen = run.settings().episodes();
    List<String> usual = run.settings().isShort() ? SHORT_EPISODES : episodes();
    for (String name : chosen.isEmpty() ? usual : chosen) {
      run.episode(
          name,
          () -> {
            switch (name) {
              case "large-values" -> largeValues(run);
              case "writes" -> writes(run);
              case "bulk-load" -> bulkLoad(run);
              case "surge" -> surge(run);
              case "loaders" -> loaders(run);
              default -> misses(run);
            }
          });
    }
  }

  private static Duration phase(Run run) {
    return run.settings().duration(Duration.ofSeconds(15), Duration.ofSeconds(2));
  }

  private static void largeValues(Run run) {
    Key key = run.newKeys("large").findFirst().orElseThrow();
    Bytes value = noise(run, Limits.MAX_VALUE_BYTES);
    Action read = Crowd.read(() -> List.of(key), value);
    store(run, List.of(key), value);
    try (Crowd crowd = new Crowd(run, "crowd", 200, CROWD_THREADS);
        Crowd light = new Crowd(run, "light", 1, 1)) {
      Outcomes reads = crowd.flood(1, NONE, NONE, read);
      run.expect("200 readers are answered or refused", reads.doneOr(OVERLOADED), reads.toString());
      List<Key> keys = run.newKeys("large").limit(8).toList();
      Action put = Crowd.put(() -> anyOf(keys), value);
      Outcomes writes = crowd.flood(1, NONE, NONE, put);
      run.expect(
          "200 writers are answered or refused", writes.doneOr(OVERLOADED), writes.toString());
      Timer stall = crowd.stallAfter(read);
      Outcomes beside = light.flood(1, NONE, phase(run), read);
      stall.cancel();
      // Servers have closed some of their links, which they have yet to find out.
      Outcomes woken = crowd.flood(1, NONE, NONE, put);
      run.expect("200 stalled readers block nobody", beside.doneOr(), beside.toString());
      run.expect(
          "their next writes are answered or refused", woken.doneOr(OVERLOADED), woken.toString());
      run.figure("large_read_beside_stalled_max_ms", beside.doneMillisAt(100));
    }
  }

  private static void writes(Run run) {
    Action put = writing(run);
    try (Crowd crowd = new Crowd(run, "crowd", 16, CROWD_THREADS)) {
      Duration time = phase(run);
      double capacity = crowd.flood(32, time, time.dividedBy(2), put).donePerSecond();
      // The first refusals take a while, since a write may wait out a burst.
      Outcomes writes =
          besideHits(
              run,
              "writes",
              () -> crowd.await(crowd.offer(TIMES_CAPACITY * capacity, time, time, put)));
      report(run, "writes", capacity, writes);
    }
  }

  private static void bulkLoad(Run run) {
    try (Crowd crowd = new Crowd(run, "crowd", 600, CROWD_THREADS)) {
      Action put = writing(run);
      Outcomes writes = besideHits(run, "bulk_load", () -> crowd.flood(32, NONE, phase(run), put));
      run.expect("each is done or refused", writes.doneOr(OVERLOADED), writes.toString());
      run.figure("bulk_load_per_second", writes.donePerSecond());
    }
  }

  private static void surge(Run run) {
    List<Key> keys = run.newKeys("surge").limit(40_000).toList();
    Action put = Crowd.put(() -> anyOf(keys), noise(run, 100), Duration.ofMillis(300));
    for (int clients : List.of(1, 16, 200)) {
      try (Crowd crowd = new Crowd(run, "crowd", clients, CROWD_THREADS)) {
        Outcomes writes = crowd.burst(keys.size(), put);
        String name = "surge_from_" + clients;
        run.expect(
            "each write of " + clients + " clients is done or refused",
            writes.doneOr(OVERLOADED),
            writes.toString());
        run.figure(name + "_done", writes.count(Crowd.DONE));
        run.figure(
            name + "_refused",
            keys.size() - writes.count(Crowd.DONE) - writes.count(Crowd.UNKNOWN));
        run.figure(name + "_unknown", writes.count(Crowd.UNKNOWN));
      }
    }
  }

  private static void loaders(Run run) {
    List<Key> keys = run.newKeys("loaded").limit(120_000).toList();
    Bytes value = noise(run, 10_000);
    try (Crowd crowd = new Crowd(run, "crowd", 600, CROWD_THREADS)) {
      long startNanos = System.nanoTime();
      Outcomes loads = besideHits(run, "loaders", () -> crowd.load(keys, value));
      run.expect("every loader finishes", loads.doneOr(), loads.toString());
      run.figure("loaded_per_second", keys.size() * 1e9 / (System.nanoTime() - startNanos));
      Outcomes reads = crowd.flood(4, NONE, NONE, Crowd.read(() -> List.of(anyOf(keys)), value));
      run.expect("their keys can be read at once", reads.doneOr(), reads.toString());
    }
  }

  private static void misses(Run run) {
    List<Key> keys = run.newKeys("cold").limit(40_000).toList();
    Bytes value = noise(run, 2000);
    store(run, keys, value);
    for (LocalNode server : run.cluster().nodes(Role.CACHE)) {
      run.step(
          "restart " + server + " with little memory",
          () -> {
            server.stop();
            server.startWith(Map.of("memory", "2m"));
            server.awaitReady();
          });
    }
    run.load().awaitRecovery();
    Action read = Crowd.read(() -> Stream.generate(() -> anyOf(keys)).limit(8).toList(), value);
    try (Crowd crowd = new Crowd(run, "crowd", 16, CROWD_THREADS)) {
      Duration time = phase(run);
      Duration half = time.dividedBy(2);
      double capacity = crowd.flood(16, time.plus(half), half, read).donePerSecond();
      Outcomes reads = crowd.await(crowd.offer(TIMES_CAPACITY * capacity, half, half, read));
      // The servers' code may still have been compiling the first time.
      double afterwards = crowd.flood(16, half.dividedBy(2), half, read).donePerSecond();
      run.figure("misses_capacity_afterwards_per_second", afterwards);
      report(run, "misses", capacity, reads);
    }
  }

  private static void report(Run run, String what, double capacity, Outcomes outcomes) {
    run.expect("each is done or refused", outcomes.doneOr(OVERLOADED), outcomes.toString());
    run.figure(what + "_capacity_per_second", capacity);
    run.figure(what + "_done_per_second", outcomes.donePerSecond());
    run.figure(what + "_done_p50_ms", outcomes.doneMillisAt(50));
    run.figure(what + "_refused_p50_ms", outcomes.failedMillisAt(50));
    run.figure(what + "_refused_p99_ms", outcomes.failedMillisAt(99));
  }

  /** Has a light client read cached keys, first alone and then beside {@code heavy}. */
  private static Outcomes besideHits(Run run, String what, Supplier<Outcomes> heavy) {
    List<Key> keys = run.newKeys("warm").limit(100).toList();
    Bytes value = noise(run, 1000);
    List<Key> own = run.newKeys("light").limit(1000).toList();
    store(run, keys, value);
    Action read = Crowd.read(() -> List.of(anyOf(keys)), value);
    try (Crowd light = new Crowd(run, "light", 1, 1)) {
      Outcomes alone = light.await(light.offer(500, NONE, phase(run).dividedBy(4), read));
      Outcomes hits = light.offer(500, NONE, phase(run), read);
      Outcomes puts = light.offer(50, NONE, phase(run), Crowd.put(() -> anyOf(own), value));
      Outcomes outcomes = heavy.get();
      run.expect("no hit fails", light.await(hits).doneOr(), hits.toString());
      run.expect("nor does a light client's write", light.await(puts).doneOr(), puts.toString());
      run.figure("light_writes_beside_" + what + "_p50_ms", puts.doneMillisAt(50));
      run.figure("light_writes_beside_" + what + "_p99_ms", puts.doneMillisAt(99));
      run.figure("hits_before_" + what + "_p50_ms", alone.doneMillisAt(50));
      run.figure("hits_beside_" + what + "_p50_ms", hits.doneMillisAt(50));
      run.figure("hits_beside_" + what + "_p99_ms", hits.doneMillisAt(99));
      return outcomes;
    }
  }

  private static Action writing(Run run) {
    List<Key> keys = run.newKeys("written").limit(20_000).toList();
    return Crowd.put(() -> anyOf(keys), noise(run, 20_000));
  }
}
