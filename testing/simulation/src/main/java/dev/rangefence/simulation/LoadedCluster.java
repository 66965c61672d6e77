package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimCore;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A simulated cluster whose work has prices, so that it can be overloaded. The prices are many
 * times a real machine's, which keeps the number of events small.
 */
final class LoadedCluster implements AutoCloseable {
  static final int KEYS_PER_QUERY = 10;

  /**
   * @param loops of each server
   * @param skewed whether the chance of a key falls with its rank, as by Zipf's law
   */
  record Shape(int servers, int loops, int valueBytes, boolean skewed) {
    @Override
    public String toString() {
      return "%3d loops %5d B %-6s"
          .formatted(servers * loops, valueBytes, skewed ? "skewed" : "even");
    }
  }

  final SimWorld world;
  final SimCluster nodes;
  final Shape shape;
  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private final Bytes value;

  LoadedCluster(Shape shape, long seed) {
    this.shape = shape;
    world = new SimWorld(seed);
    byte[] noise = new byte[shape.valueBytes()];
    world.random().nextBytes(noise);
    value = Bytes.wrap(noise);
    nodes =
        new SimCluster(
            world,
            disk.getPath("/raft"),
            new Tally(),
            new SimCluster.Shape(
                shape.servers(),
                ControllerSettings.defaults().withRanges(8 * shape.servers()).withSharder(false),
                CacheSettings.defaults().withLoops(shape.loops()).withMemoryBytes(128 << 20)));
    nodes.raft.withSnapshotEvery(Integer.MAX_VALUE).withMaxDelay(ofMillis(2));
    world.runFor(ofSeconds(15));
    Traffic.spreadRanges(nodes);
  }

  /** Writes the keys that are numbered below {@code count}, which also caches them. */
  void load(String prefix, int count) {
    RangefenceClient loader = Traffic.client(nodes, "loader-" + prefix);
    for (int first = 0; first < count; first += 100) {
      world.await(
          CompletableFuture.allOf(
              IntStream.range(first, Math.min(count, first + 100))
                  .mapToObj(number -> loader.putAsync(Key.of(prefix + number), value))
                  .toArray(CompletableFuture[]::new)));
    }
  }

  /** A key that is refused costs as much as a hit, but for its bytes. */
  void chargeServers(long keyNanos) {
    for (String server : nodes.caches) {
      SimCore core = nodes.process(server).core();
      core.charge(ofNanos(keyNanos / 2), ofNanos(keyNanos / 10_000));
      core.chargeForContent(
          message -> message instanceof Request.Read read ? keyNanos * read.asks().size() : 0);
    }
  }

  void chargeStorage(long messageNanos, long rowNanos) {
    for (String node : nodes.storage) {
      nodes.process(node).core().charge(ofNanos(messageNanos), ofNanos(messageNanos / 5000));
    }
    nodes.rowNanos = rowNanos;
  }

  /** Clients with no copies, so that every key is asked of a server. */
  List<RangefenceClient> clients(String name, int count) {
    return SimCluster.names(name, count).stream().map(this::client).toList();
  }

  private RangefenceClient client(String name) {
    SimProcess process = nodes.newProcess(name, Role.CLIENT);
    RangefenceClient client =
        RangefenceClient.builder(nodes.caches.stream().map(SimWorld::addressOf).toList())
            .loop(process.loop())
            .network(process)
            .copies(Copies.NONE)
            .build();
    world.await(client.ready());
    return client;
  }

  Supplier<CompletableFuture<?>> reads(
      List<RangefenceClient> clients, String prefix, int keys, int perQuery) {
    return () ->
        any(clients).getAllAsync(Stream.generate(() -> key(prefix, keys)).limit(perQuery).toList());
  }

  Supplier<CompletableFuture<?>> writes(List<RangefenceClient> clients, String prefix, int keys) {
    return () -> any(clients).putAsync(key(prefix, keys), value);
  }

  private RangefenceClient any(List<RangefenceClient> clients) {
    return clients.get(world.random().nextInt(clients.size()));
  }

  private Key key(String prefix, int keys) {
    double draw = world.random().nextDouble();
    return Key.of(
        prefix + (int) (shape.skewed() ? StrictMath.pow(keys + 1, draw) - 1 : keys * draw));
  }

  long entries() {
    return nodes.caches.stream()
        .mapToLong(name -> nodes.cache(name).cache().shared().entries().count())
        .sum();
  }

  long count(Count count) {
    return nodes.caches.stream().mapToLong(name -> nodes.cache(name).cache().count(count)).sum();
  }

  @Override
  public void close() {
    nodes.close();
    try {
      disk.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
