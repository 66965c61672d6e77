package dev.rangefence.bench.linked;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.rangefence.bench.linked.Lookups.Batch;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.node.ReservedPorts;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Joins a real cluster as its only cache server, and reads its own keys in four ways, in turn. */
@Command(
    name = "linked",
    description = "Times linked mode's hits beside a bare Caffeine cache and the remote path.",
    showDefaultValues = true)
public final class LinkedCommand implements Callable<Integer> {
  private static final Duration JOIN_PATIENCE = Duration.ofSeconds(30);
  private static final int BATCHES = 512;
  private static final int WRITES_AT_ONCE = 500;

  /** Medians over the runs, and the worst run. */
  record Row(
      String way,
      int threads,
      long readsPerSecond,
      long lowestReadsPerSecond,
      long readsPerCoreSecond,
      long garbageBytesPerRead) {}

  @Option(names = "--keys", paramLabel = "N", description = "Keys, read by Zipf 0.99.")
  int keys = 100_000;

  @Option(names = "--value-bytes", paramLabel = "N", description = "The size of each value.")
  int valueBytes = 200;

  @Option(names = "--max-query", paramLabel = "N", description = "A query reads 1 to N keys.")
  int maxQuery = 15;

  @Option(names = "--threads", split = ",", paramLabel = "N", description = "Reading threads.")
  List<Integer> threads = List.of(1, 2, 4, 8);

  @Option(names = "--runs", paramLabel = "N", description = "Runs of each, after one to warm up.")
  int runs = 3;

  @Option(names = "--seconds", paramLabel = "N", description = "The length of a run.")
  int seconds = 3;

  @Option(names = "--json", description = "Print JSON instead of the table.")
  boolean json;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws JsonProcessingException {
    if (IntStream.of(keys, maxQuery, runs, seconds).anyMatch(n -> n < 1)
        || threads.stream().anyMatch(n -> n < 1)
        || valueBytes < Integer.BYTES) {
      throw new ParameterException(
          command.commandLine(), "counts must be at least 1, and values at least 4 bytes");
    }
    ClusterSpec spec = ClusterSpec.defaults().withCount(Role.CACHE, 1).withCount(Role.GATEWAY, 0);
    try (LocalCluster cluster = LocalCluster.temporary(spec);
        ReservedPorts ports = ReservedPorts.any(1);
        LinkedCache linked =
            LinkedCache.builder("linked", "127.0.0.1:" + ports.port(0))
                .memoryBytes((256L << 20) + 2L * keys * (valueBytes + 256))
                .join(cluster.addresses(Role.CONTROLLER).getFirst().toString());
        RangefenceClient client = cluster.clientBuilder().copies(Copies.NONE).build()) {
      // The drain is refused until the linked server has joined.
      Waiting.until(JOIN_PATIENCE, () -> linked.ownerOf(Lookups.key(0)).isPresent());
      cluster.admin().drain("cache-1").join();
      load(client);
      Map<String, Lookups> ways = new LinkedHashMap<>();
      ways.put("linked", Lookups.linked(linked));
      ways.put("caffeine", Lookups.caffeine(keys, valueBytes));
      ways.put("remote", Lookups.remote(client));
      ways.put("pipelined", Lookups.pipelined(client));
      print(measure(ways));
      cluster.admin().undrain("cache-1").join();
    }
    return 0;
  }

  private void load(RangefenceClient client) {
    command.commandLine().getErr().printf("writing %d keys%n", keys);
    for (int from = 0; from < keys; from += WRITES_AT_ONCE) {
      IntStream.range(from, Math.min(keys, from + WRITES_AT_ONCE))
          .mapToObj(
              number -> client.putAsync(Lookups.key(number), Lookups.value(number, valueBytes)))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private List<Row> measure(Map<String, Lookups> ways) {
    List<Batch> batches = Batch.draw(BATCHES, keys, maxQuery);
    Duration time = Duration.ofSeconds(seconds);
    ways.values().forEach(way -> Trial.run(way, batches, 1, time));
    List<Row> rows = new ArrayList<>();
    for (int count : threads) {
      command.commandLine().getErr().printf("reading on %d threads%n", count);
      Map<String, List<Trial>> trials = new LinkedHashMap<>();
      for (int run = 0; run < runs; run++) {
        ways.forEach((name, way) ->
            trials
                .computeIfAbsent(name, _ -> new ArrayList<>())
                .add(Trial.run(way, batches, count, time)));
      }
      trials.forEach((name, all) ->
          rows.add(
              new Row(
                  name,
                  count,
                  nth(all, Trial::readsPerSecond, runs / 2),
                  nth(all, Trial::readsPerSecond, 0),
                  nth(all, Trial::readsPerCoreSecond, runs / 2),
                  nth(all, Trial::garbageBytesPerRead, runs / 2))));
    }
    return rows;
  }

  private static long nth(List<Trial> trials, ToDoubleFunction<Trial> figure, int rank) {
    return Math.round(trials.stream().mapToDouble(figure).sorted().toArray()[rank]);
  }

  private void print(List<Row> rows) throws JsonProcessingException {
    PrintWriter out = command.commandLine().getOut();
    if (json) {
      out.println(
          new ObjectMapper()
              .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .writeValueAsString(Map.of("rows", rows)));
      return;
    }
    out.printf(
        "%-10s %8s %14s %14s %18s %15s%n",
        "", "threads", "reads/s", "worst run", "reads/core-second", "garbage B/read");
    for (Row row : rows) {
      out.printf(
          "%-10s %8d %,14d %,14d %,18d %,15d%n",
          row.way(),
          row.threads(),
          row.readsPerSecond(),
          row.lowestReadsPerSecond(),
          row.readsPerCoreSecond(),
          row.garbageBytesPerRead());
    }
  }
}
