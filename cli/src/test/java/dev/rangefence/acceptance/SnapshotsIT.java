package dev.rangefence.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.node.ReservedPorts;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * On real processes, a writer removes Ada from a group and then shares a secret with it, over and
 * over, while every kind of read asks for both. The secret's server is 20 ms slower. The race is
 * run first with no reader that keeps copies, since its recalls can hold the writer in step with
 * all of them. Whether a read spans both writes is up to chance here. {@link HeldSnapshotsIT} and
 * {@link HeldLinkedSnapshotsIT} make each kind do so, and show that two plain gets are then torn.
 */
@Timeout(180)
final class SnapshotsIT {
  static final ClusterSpec SPEC =
      ClusterSpec.defaults()
          .withFaults()
          .withCount(Role.CONTROLLER, 1)
          .withCount(Role.STORAGE, 1)
          .withCount(Role.CACHE, 1)
          .withCount(Role.GATEWAY, 0);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int CYCLES = 150;
  private static final int UNEVEN_CYCLES = 50;
  static final Key ADA = Key.of("{group}ada");
  static final Key SECRET = Key.of("{secret}shared");
  private static final List<Key> BOTH = List.of(ADA, SECRET);
  private static final String TORN = "true true";
  private static final Bytes YES = Bytes.utf8("yes");

  private final AtomicBoolean writing = new AtomicBoolean(true);

  /** Counts how often one way of reading sees each state, as "member shared". */
  private void watch(Supplier<List<Boolean>> read, Map<String, Integer> seen) {
    while (writing.get()) {
      List<Boolean> found = read.get();
      seen.merge(found.get(0) + " " + found.get(1), 1, Integer::sum);
      LockSupport.parkNanos(100_000); // A read of leased copies waits for nothing.
    }
  }

  @Test
  void nobodySeesAdaInTheGroupAndTheSecretShared() throws Exception {
    try (LocalCluster cluster = LocalCluster.temporary(SPEC);
        ReservedPorts ports = ReservedPorts.any(2);
        LinkedCache app =
            LinkedCache.builder("app", "127.0.0.1:" + ports.port(0))
                .client(options -> options.copies(Copies.NONE))
                .join(cluster.addresses(Role.CACHE).getFirst().toString());
        RangefenceClient writer = cluster.clientBuilder().name("writer").build();
        RangefenceClient client =
            cluster.clientBuilder().name("reader").copies(Copies.NONE).build();
        RangefenceClient leasing = cluster.clientBuilder().name("holder").build();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      cluster.admin().setSharder(false).join();
      give(cluster, ADA, "app");
      give(cluster, SECRET, "cache-1");
      slowDown(cluster, 20, "reader", "app", "holder");

      Map<String, Supplier<List<Boolean>>> snapshots =
          Map.of(
              "getAll",
              () -> found(client.getAll(BOTH)),
              "readInPlace",
              () -> inPlace(client),
              "steps",
              () -> client.snapshot(view -> found(List.of(view.get(ADA), view.get(SECRET)))),
              "linked getAll",
              () -> found(app.getAll(BOTH)),
              "linked read",
              () -> app.read(BOTH, values -> List.of(values.found(0), values.found(1))));

      race(writer, snapshots, threads, () -> {});
      Map<String, Supplier<List<Boolean>>> withCopies = new HashMap<>(snapshots);
      withCopies.put("getAll with copies", () -> found(leasing.getAll(BOTH)));
      // The secret's write waits 20 ms for a recall, so it fits only between reads further apart.
      race(writer, withCopies, threads, () -> slowDown(cluster, 60, "reader", "app"));
      assertThat(client.stats().secondRounds()).isPositive();
    }
  }

  private static void slowDown(LocalCluster cluster, int millis, String... readers) {
    for (String reader : readers) {
      cluster.faults().add(Rule.delay(reader, "cache-1", Duration.ofMillis(millis)));
    }
  }

  /** Checks that none of the {@code snapshots} sees both at once. */
  private void race(
      RangefenceClient writer,
      Map<String, Supplier<List<Boolean>>> snapshots,
      ExecutorService threads,
      Runnable midway)
      throws Exception {
    writing.set(true);
    Map<String, Map<String, Integer>> seen = new HashMap<>();
    List<Future<?>> readers = new ArrayList<>();
    snapshots.forEach((name, read) -> {
      Map<String, Integer> states = new HashMap<>();
      seen.put(name, states);
      readers.add(threads.submit(() -> watch(read, states)));
    });
    try {
      for (int cycle = 0; cycle < CYCLES; cycle++) {
        cycle(writer, () -> {});
      }
      cycleUnevenly(writer);
      midway.run();
      cycleUnevenly(writer);
    } finally {
      writing.set(false);
    }
    for (Future<?> reader : readers) {
      reader.get();
    }
    seen.forEach(
        (name, states) -> assertThat(states).as(name).isNotEmpty().doesNotContainKey(TORN));
  }

  private static void cycleUnevenly(RangefenceClient writer) throws Exception {
    // Uneven pauses take the writer out of step with the readers.
    Random random = new Random(1);
    Runnable pause = () -> LockSupport.parkNanos(random.nextInt(15_000_000));
    for (int cycle = 0; cycle < UNEVEN_CYCLES; cycle++) {
      cycle(writer, pause);
    }
  }

  private static void cycle(RangefenceClient writer, Runnable whilePresent) throws Exception {
    for (Key key : BOTH) {
      writer.put(key, YES);
      whilePresent.run();
      writer.delete(key);
    }
  }

  static List<Boolean> found(List<Versioned> answers) {
    return answers.stream().map(Versioned::found).toList();
  }

  static List<Boolean> inPlace(RangefenceClient client) {
    List<Boolean> found = new ArrayList<>();
    ValueReader reader =
        new ValueReader() {
          @Override
          public void found(int index, Version version, ByteBuffer value) {
            found.add(UTF_8.decode(value).toString().equals("yes"));
          }

          @Override
          public void missing(int index) {
            found.add(false);
          }
        };
    client.readInPlace(BOTH, reader).join();
    assertThat(found).hasSize(2);
    return found;
  }

  static void give(LocalCluster cluster, Key key, String server) {
    BooleanSupplier moved =
        () ->
            cluster
                .admin()
                .move(key.position(), server)
                .handle((_, failure) -> failure == null)
                .join();
    assertThat(Waiting.until(PATIENCE, moved)).isTrue();
  }
}
