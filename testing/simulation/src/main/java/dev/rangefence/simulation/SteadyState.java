package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.rangefence.client.Batch;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.simulation.Calls.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that once faults and load have been constant for 30 s, service depends on them alone.
 *
 * <p>A seed draws lasting conditions, and two clusters get the same load under them. One begins
 * under them. The other begins in good health, and first meets other faults and a flood. Each
 * client's calls must then succeed at 80% of their rate in the fresh cluster. They must also get
 * half of what they offer, or of what one caller alone gets, which finds a collapse that a fresh
 * cluster shares.
 */
public final class SteadyState {
  private static final int PAST_SECONDS = 16;
  private static final int SETTLING_SECONDS = 30;
  private static final int MEASURED_SECONDS = 10;
  private static final int KEYS = 200;
  private static final int MAX_DELAY_MILLIS = 250;

  /** The sum of so many random delays is nearly constant, as a distant node's is. */
  private static final int DELAY_PARTS = 32;

  /** The promises cover every client under any set of these. */
  private enum Fault {
    DEAD_CONTROLLER,
    DEAD_STORAGE_NODE,
    DEAD_SERVER,
    SERVER_CUT_FROM_STORAGE,
    CLIENT_CUT_FROM_SERVER
  }

  private record Conditions(Duration storageDelay, List<Fault> faults) {}

  /**
   * @param serial whether each of its calls must wait for the one before
   */
  private record Flow(String name, Calls calls, double perSecond, boolean serial) {}

  private record Service(String flow, double donePerSecond, double possible) {}

  private final LoadedCluster cluster;
  private final SimCluster nodes;
  private final RandomGenerator random;
  private final List<Flow> flows = new ArrayList<>();

  private SteadyState(LoadedCluster cluster) {
    this.cluster = cluster;
    this.nodes = cluster.nodes;
    this.random = cluster.world.random();
  }

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    Conditions conditions =
        new Conditions(
            ofMillis(random.nextInt(MAX_DELAY_MILLIS)),
            Arrays.stream(Fault.values()).filter(_ -> random.nextInt(3) == 0).toList());
    List<Service> fresh = serviceUnder(conditions, seed, false);
    List<Service> worn = serviceUnder(conditions, seed, true);
    for (int i = 0; i < fresh.size(); i++) {
      Service wanted = fresh.get(i);
      double done = worn.get(i).donePerSecond();
      if (done == 0 || done < 0.8 * wanted.donePerSecond() || done < wanted.possible() / 2) {
        return "%s: %.1f a second, %.1f in a fresh cluster, and %.1f are possible, under %s"
            .formatted(wanted.flow(), done, wanted.donePerSecond(), wanted.possible(), conditions);
      }
    }
    return null;
  }

  private static List<Service> serviceUnder(Conditions conditions, long seed, boolean hasAPast) {
    try (var cluster = new LoadedCluster(new LoadedCluster.Shape(4, 1, 4000, false), seed)) {
      return new SteadyState(cluster).play(conditions, hasAPast);
    }
  }

  private List<Service> play(Conditions conditions, boolean hasAPast) {
    addFlows();
    if (hasAPast) {
      flows.forEach(flow -> flow.calls().offer(flow.perSecond(), PAST_SECONDS));
      suffer();
    }
    impose(conditions);
    if (!hasAPast) {
      cluster.world.runFor(ofSeconds(SETTLING_SECONDS));
    }
    List<Double> possible =
        flows.stream()
            .map(flow ->
                flow.serial() && !hasAPast
                    ? Math.min(flow.perSecond(), flow.calls().capacity(1))
                    : flow.perSecond())
            .toList();
    int seconds = SETTLING_SECONDS + MEASURED_SECONDS;
    Span measured = new Span(cluster.world.nowNanos(), SETTLING_SECONDS, seconds);
    flows.forEach(flow -> flow.calls().offer(flow.perSecond(), seconds));
    cluster.world.runFor(ofSeconds(seconds));
    return IntStream.range(0, flows.size())
        .mapToObj(i ->
            new Service(
                flows.get(i).name(), flows.get(i).calls().donePerSecond(measured), possible.get(i)))
        .toList();
  }

  private void addFlows() {
    cluster.load("k", KEYS);
    add("reads", 50, false, cluster.reads(cluster.clients("reader", 1), "k", KEYS, 2));
    add("spread writes", 30, false, cluster.writes(cluster.clients("writer", 1), "k", KEYS));
    add("writes of one tag", 100, false, cluster.writes(cluster.clients("bulk", 1), "{b}", 10_000));
    RangefenceClient checker = cluster.clients("checker", 1).getFirst();
    // Only storage knows a stamp, so each of these asks it while the others wait for their key.
    Key checked = Key.of("{c}checked");
    Version stamp = cluster.world.await(checker.putAsync(checked, Bytes.EMPTY));
    Batch batch = new Batch().checkStamp(checked, stamp).put(Key.of("{c}"), Bytes.EMPTY);
    add("checked batches", 100, true, () -> checker.commitAsync(batch));
  }

  private void add(
      String name, int perSecond, boolean serial, Supplier<CompletableFuture<?>> call) {
    flows.add(new Flow(name, new Calls(cluster.world, call), perSecond, serial));
  }

  /** Four blows, each of which has ended before the next. */
  private void suffer() {
    List<String> all =
        Stream.of(nodes.controllers, nodes.storage, nodes.caches).flatMap(List::stream).toList();
    for (int blow = 0; blow < 4; blow++) {
      Duration length = ofMillis(random.nextInt(500, 3500));
      cluster.world.runFor(ofSeconds(PAST_SECONDS / 4).minus(length));
      String node = all.get(random.nextInt(all.size()));
      switch (random.nextInt(5)) {
        case 0 -> nodes.process(node).pause();
        case 1 -> nodes.kill(node);
        case 2 -> cluster.world.wires().isolate(node);
        case 3 -> cluster.world.wires().hold("cache-*", "storage-*");
        default ->
            flows.forEach(
                flow -> flow.calls().offer(10 * flow.perSecond(), (int) length.toSeconds()));
      }
      cluster.world.runFor(length);
      cluster.world.wires().heal();
      if (nodes.process(node).crashed()) {
        nodes.start(node);
      } else {
        nodes.process(node).resume();
      }
    }
  }

  private void impose(Conditions conditions) {
    Duration part = conditions.storageDelay().multipliedBy(2).dividedBy(DELAY_PARTS);
    for (int i = 0; i < DELAY_PARTS; i++) {
      cluster.world.wires().delay("cache-*", "storage-*", part);
    }
    for (Fault fault : conditions.faults()) {
      switch (fault) {
        case DEAD_CONTROLLER -> nodes.kill("controller-1");
        case DEAD_STORAGE_NODE -> nodes.kill("storage-1");
        case DEAD_SERVER -> nodes.kill("cache-1");
        case SERVER_CUT_FROM_STORAGE -> cluster.world.wires().hold("cache-2", "storage-*");
        case CLIENT_CUT_FROM_SERVER -> cluster.world.wires().hold("writer-1", "cache-3");
      }
    }
  }
}
