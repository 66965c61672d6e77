package dev.rangefence.bench.storage;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.bench.deploy.Usage;
import dev.rangefence.bench.load.Latencies;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.NodeState;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Loops;
import dev.rangefence.net.NettyNetwork;
import dev.rangefence.net.Security;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.replicated.ReplicatedStore;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code rangefence bench storage}. */
@Command(
    name = "storage",
    description =
        "Measures storage alone: commit times, CPU for each write, disk use and recovery. Each"
            + " round is followed by one of the floor, a bare replicated commit in C, which needs"
            + " cc.",
    showDefaultValues = true,
    sortOptions = false)
public final class StorageBenchCommand implements Callable<Integer> {
  private static final Duration WARM_UP = Duration.ofSeconds(10);
  private static final Duration PATIENCE = Duration.ofMinutes(30);
  private static final double MEGABYTE = 1e6;

  /** Flushes that a round has caused are charged to it, and kept out of the floor's turn. */
  private static final Duration SETTLING = Duration.ofSeconds(1);

  private record Round(
      WriteCost storage,
      @Nullable WriteCost floor,
      @Nullable WriteCost ratios,
      double nodeDiskMegabytes) {}

  private record Recovery(String event, double seconds, double slowestWriteMillis) {}

  private record Report(
      double fillWritesPerSecond, List<Round> rounds, List<Recovery> recoveries, int wrongReads) {}

  private final List<Round> measured = new ArrayList<>();
  private final List<Recovery> recoveries = new ArrayList<>();
  private @Nullable CommitFloor floor;

  @Spec private CommandSpec spec;

  @Option(names = "--keys", description = "How many keys to write.")
  private int keys = 50_000;

  @Option(names = "--value-bytes", description = "The size of each value.")
  private int valueBytes = 20_000;

  @Option(names = "--writes-per-second", description = "The offered load. A tenth are deletes.")
  private int writesPerSecond = 2000;

  @Option(names = "--reads-per-second", description = "Reads beside them, as of cache misses.")
  private int readsPerSecond;

  @Option(
      names = "--round",
      paramLabel = "TIME",
      defaultValue = "20s",
      description = "The length of each measured round.")
  private Duration round;

  @Option(names = "--rounds", description = "How many rounds to measure.")
  private int rounds = 3;

  @Option(
      names = "--recovery",
      description = "Then kill, wipe and add a node, under the same load.")
  private boolean recovery;

  @Option(names = "--with-tls", description = "Encrypt storage's links. The floor's stay plain.")
  private boolean tls;

  @Option(names = "--json", description = "Print one JSON object, and the text on standard error.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (keys < 2
        || writesPerSecond < 1
        || readsPerSecond < 0
        || valueBytes < 0
        || valueBytes > Limits.MAX_VALUE_BYTES) {
      throw new ParameterException(
          spec.commandLine(),
          "needs two keys or more, a positive load, and values of up to 16 MiB");
    }
    ClusterSpec storageAlone =
        ClusterSpec.defaults().withCount(Role.CACHE, 0).withCount(Role.GATEWAY, 0);
    try (LocalCluster cluster =
            LocalCluster.temporary(tls ? storageAlone.withTls() : storageAlone);
        Loops loops = new Loops("load", 1)) {
      Loop loop = loops.next();
      Network network =
          new NettyNetwork(
              new Identity(cluster.name(), "bench", Role.CACHE),
              tls ? cluster.keyring().of(Role.CACHE).forNode(Role.CACHE) : Security.none());
      List<Address> controllers = cluster.addresses(Role.CONTROLLER);
      StorageAdmin admin = new StorageAdmin(network, loop, controllers);
      StoreLoad load =
          new StoreLoad(
              ReplicatedStore.opener(network, controllers).open(loop),
              loop,
              keys,
              valueBytes,
              readsPerSecond);
      awaitSettled(admin, 3);
      double fillSeconds = seconds(() -> load.fill().join());
      print(
          "filled %,.0f MB at %,.0f writes/s",
          (double) keys * valueBytes / MEGABYTE, keys / fillSeconds);
      load.overwrite(writesPerSecond, WARM_UP).join();
      for (int i = 1; i <= rounds; i++) {
        measured.add(measure("round " + i, cluster, load));
      }
      if (recovery) {
        recover(cluster, admin, load);
      }
      long start = System.nanoTime();
      int wrong = load.check().join();
      print(
          "read every key back at %,.0f reads/s: %d wrong",
          keys * 1e9 / (System.nanoTime() - start), wrong);
      if (json) {
        spec.commandLine()
            .getOut()
            .println(
                new ObjectMapper()
                    .writerWithDefaultPrettyPrinter()
                    .writeValueAsString(
                        new Report(keys / fillSeconds, measured, recoveries, wrong)));
      }
      return wrong == 0 ? 0 : 1;
    }
  }

  private Round measure(String name, LocalCluster cluster, StoreLoad load)
      throws InterruptedException {
    List<Long> pids =
        cluster.nodes(Role.STORAGE).stream().map(node -> node.pid().orElseThrow()).toList();
    long cpuBefore = Usage.cpuNanos(pids);
    long writtenBefore = bytesWritten(pids);
    StoreLoad.Timings timings = load.overwrite(writesPerSecond, round).join();
    Thread.sleep(SETTLING);
    Latencies writes = timings.writes();
    WriteCost cost =
        new WriteCost(
            (Usage.cpuNanos(pids) - cpuBefore) / 1e6 / writes.answered(),
            writes.millisAt(50),
            writes.millisAt(99),
            (bytesWritten(pids) - writtenBefore) / 1e3 / writes.answered());
    double diskMegabytes =
        diskBytes(cluster.nodes(Role.STORAGE).getFirst().dataFolder()) / MEGABYTE;
    print(
        "%s: writes %s; installs %s; %.2f ms of CPU and %.0f KB to disk a write; %,.0f MB on one"
            + " node's disk",
        name,
        describe(timings.writes()),
        describe(timings.installs()),
        cost.cpuMillis(),
        cost.diskKilobytes(),
        diskMegabytes);
    if (readsPerSecond > 0) {
      print("%s: reads %s", name, describe(timings.reads()));
    }
    try {
      WriteCost least = measureFloor(cluster);
      WriteCost ratios = cost.dividedBy(least);
      print("%s: the floor: %s", name, least.describe());
      print("%s: times the floor: %s", name, ratios.describeRatios());
      return new Round(cost, least, ratios, diskMegabytes);
    } catch (IOException e) {
      print("%s: the floor cannot be measured: %s", name, String.valueOf(e.getMessage()));
      return new Round(cost, null, null, diskMegabytes);
    }
  }

  /** A tenth of storage's writes are deletes, so the floor's values are as large as the mean. */
  private WriteCost measureFloor(LocalCluster cluster) throws IOException {
    if (floor == null) {
      floor = new CommitFloor(cluster.folder().resolve("floor"));
    }
    return floor.measure(
        writesPerSecond, Math.max(1, valueBytes - valueBytes / StoreLoad.DELETE_EVERY), round);
  }

  private void recover(LocalCluster cluster, StorageAdmin admin, StoreLoad load) {
    LocalNode victim = cluster.nodes(Role.STORAGE).getLast();
    underLoad(
        "restart after a kill",
        load,
        () -> {
          victim.kill();
          victim.start();
          awaitHealthy(victim);
        });
    underLoad(
        "catch-up from an empty disk",
        load,
        () -> {
          victim.kill();
          victim.wipe();
          victim.start();
          awaitHealthy(victim);
          awaitSettled(admin, 3);
        });
    underLoad(
        "spreading over a fourth node",
        load,
        () -> {
          cluster.add(Role.STORAGE);
          awaitSettled(admin, 4);
        });
    underLoad(
        "draining a node",
        load,
        () -> {
          admin.drain(victim.name()).join();
          awaitSettled(admin, 3);
        });
  }

  private void underLoad(String name, StoreLoad load, Runnable event) {
    CompletableFuture<Double> took = CompletableFuture.supplyAsync(() -> seconds(event));
    double worstMillis = 0;
    while (!took.isDone()) {
      Latencies writes = load.overwrite(writesPerSecond, Duration.ofSeconds(2)).join().writes();
      worstMillis = Math.max(worstMillis, writes.millisAt(100));
    }
    recoveries.add(new Recovery(name, took.join(), worstMillis));
    print("%s: %.1f s; slowest write %,.0f ms", name, took.join(), worstMillis);
  }

  private static void awaitHealthy(LocalNode node) {
    await(node + " is ready", () -> node.state() == NodeState.UP);
  }

  private static void awaitSettled(StorageAdmin admin, int nodes) {
    await(
        "storage has settled",
        () -> {
          StorageOverview now = admin.overview().join();
          return now.settled() && now.ready() && now.groups().size() == nodes;
        });
  }

  private static void await(String what, BooleanSupplier condition) {
    if (!Waiting.until(PATIENCE, condition)) {
      throw new ClusterException("waited in vain until " + what);
    }
  }

  /** What Linux has charged these processes for writing to disks. Nothing on other systems. */
  private static long bytesWritten(List<Long> pids) {
    return pids.stream()
        .flatMap(pid -> Usage.field(pid, "io", "write_bytes").stream())
        .mapToLong(Long::parseLong)
        .sum();
  }

  /** Counts a file once, however many snapshots share it. Files come and go meanwhile. */
  private static long diskBytes(Path folder) {
    Map<Object, Long> sizes = new HashMap<>();
    Deque<File> pending = new ArrayDeque<>(List.of(folder.toFile()));
    while (!pending.isEmpty()) {
      File file = pending.remove();
      pending.addAll(List.of(Objects.requireNonNullElse(file.listFiles(), new File[0])));
      try {
        sizes.put(Files.getAttribute(file.toPath(), "fileKey"), file.length());
      } catch (IOException deleted) {
        // It takes no room.
      }
    }
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  private static String describe(Latencies latencies) {
    return String.format(
        Locale.ROOT,
        "p50 %.1f, p99 %.1f, p99.9 %.1f ms",
        latencies.millisAt(50),
        latencies.millisAt(99),
        latencies.millisAt(99.9));
  }

  private static double seconds(Runnable work) {
    long start = System.nanoTime();
    work.run();
    return (System.nanoTime() - start) / 1e9;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on this module's class path.
  private void print(String format, Object... values) {
    PrintWriter out = json ? spec.commandLine().getErr() : spec.commandLine().getOut();
    out.println(String.format(Locale.ROOT, format, values));
    out.flush();
  }
}
