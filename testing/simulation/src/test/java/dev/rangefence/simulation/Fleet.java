package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Many clients that read from many servers as in the {@code catalog} workload, so that each link is
 * quiet and each key travels alone. Round trips take 2 ms, and a server handles a limited number of
 * messages a second, whatever their size. Nothing else takes any time.
 */
final class Fleet implements AutoCloseable {
  private static final Bytes VALUE = Bytes.utf8("v".repeat(1000));
  private static final Key SOUGHT = Key.of("sought");
  private static final int KEYS_PER_QUERY = 8;

  /**
   * @param queriesPerSecond of each client
   * @param messagesPerSecond that each server can handle
   * @param drift how often a new key becomes the most read
   */
  record Shape(
      int clients,
      int servers,
      int keys,
      int copiesPerClient,
      int queriesPerSecond,
      int messagesPerSecond,
      Duration drift) {}

  /**
   * A failed query counts as endlessly slow.
   *
   * @param messagesPerQuery reads, their answers, and the messages of leases
   * @param leaseMessagesPerQuery pings, recalls and the replies to both
   * @param otherMessagesPerQuery of writes, moves and the servers' upkeep
   */
  record Figures(
      double localShare,
      double messagesPerQuery,
      double leaseMessagesPerQuery,
      double otherMessagesPerQuery,
      double p50Millis,
      double p99Millis,
      double writeP99Millis) {}

  private final SimWorld world;
  private final SimCluster cluster;
  private final Shape shape;
  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private final RandomGenerator random;
  private final RejectionInversionZipfSampler ranks;
  private final AdminClient admin;
  private final List<RangefenceClient> clients;
  private final List<Double> queryMillis = new ArrayList<>();
  private final List<Double> writeMillis = new ArrayList<>();
  private long readMessages;
  private long leaseMessages;

  Fleet(Shape shape, long seed) {
    Simulate.silenceLogs();
    this.shape = shape;
    world = new SimWorld(seed);
    random = world.random();
    ranks = new RejectionInversionZipfSampler(random::nextLong, shape.keys(), 0.99);
    cluster =
        new SimCluster(
            world,
            disk.getPath("/raft"),
            new Tally(),
            new SimCluster.Shape(
                shape.servers(),
                ControllerSettings.defaults().withRanges(40 * shape.servers()).withSharder(false),
                CacheSettings.defaults().withLoops(1).withMemoryBytes(256 << 20)));
    world.runFor(ofSeconds(10));
    admin = Traffic.spreadRanges(cluster);
    clients = SimCluster.names("client", shape.clients()).stream().map(this::client).toList();
    load();
    world.wires().delay("client-*", "cache-*", ofMillis(2));
    world.wires().delay("cache-*", "client-*", ofMillis(2));
    cluster.caches.forEach(name -> world.wires().limit(name, shape.messagesPerSecond()));
    world.wires().onNext(this::count, () -> {});
    double queries = (double) shape.clients() * shape.queriesPerSecond();
    atRandom(queries, this::query);
    atRandom(queries * KEYS_PER_QUERY / 100, this::write);
    atRandom(shape.servers() / 12.0, () -> admin.move(random.nextLong(), any(cluster.caches)));
  }

  /** Matches no message, and so sees them all. */
  private boolean count(Object message) {
    switch (message) {
      case Request.Read _, Reply.Answers _, Reply.SharedValue _ -> readMessages++;
      case Request.Ping _, Reply.Pong _, Reply.Recall _, Request.Recalled _ -> leaseMessages++;
      default -> {}
    }
    return false;
  }

  private RangefenceClient client(String name) {
    SimProcess process = cluster.newProcess(name, Role.CLIENT);
    RangefenceClient client =
        RangefenceClient.builder(List.of(SimWorld.addressOf(any(cluster.caches))))
            .loop(process.loop())
            .network(process)
            .copyMemoryBytes(shape.copiesPerClient() * (VALUE.length() + 300L))
            .build();
    world.await(client.ready());
    return client;
  }

  private void load() {
    for (int first = 0; first < shape.keys(); first += 1000) {
      world.await(
          CompletableFuture.allOf(
              IntStream.range(first, Math.min(shape.keys(), first + 1000))
                  .mapToObj(number -> clients.getFirst().putAsync(key(number), VALUE))
                  .toArray(CompletableFuture[]::new)));
    }
  }

  private <T> T any(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private void atRandom(double perSecond, Runnable task) {
    world.after(
        (long) (random.nextExponential() * 1e9 / perSecond),
        () -> {
          task.run();
          atRandom(perSecond, task);
        });
  }

  /** From now on each client also reads, so often, a key that none has read before. */
  void turnToOneKey(int readsPerSecond) {
    world.await(any(clients).putAsync(SOUGHT, VALUE));
    world.runFor(ofSeconds(1));
    atRandom(
        (double) shape.clients() * readsPerSecond,
        () -> time(any(clients).getAsync(SOUGHT), queryMillis));
  }

  /** From now on that key is also written, at once and then after each pause. */
  void keepWritingThatKey(Duration pause) {
    time(any(clients).putAsync(SOUGHT, VALUE), writeMillis);
    world.after(pause.toNanos(), () -> keepWritingThatKey(pause));
  }

  /**
   * From now on each client also reads, so often, six cold keys and two of 50 that keep changing.
   */
  void readRewrittenKeys(int queriesPerSecond, int writesPerSecond) {
    atRandom(
        writesPerSecond, () -> time(any(clients).putAsync(rewrittenKey(), VALUE), writeMillis));
    atRandom(
        (double) shape.clients() * queriesPerSecond,
        () -> {
          List<Key> keys = new ArrayList<>(List.of(rewrittenKey(), rewrittenKey()));
          random.longs(KEYS_PER_QUERY - 2L).forEach(number -> keys.add(key(number)));
          time(any(clients).getAllAsync(keys), queryMillis);
        });
  }

  private Key rewrittenKey() {
    return Key.of("rewritten" + random.nextInt(50));
  }

  void moveThatKey() {
    String other =
        cluster.caches.stream()
            .filter(name -> !cluster.cache(name).owns(SOUGHT))
            .findAny()
            .orElseThrow();
    admin.move(SOUGHT.position(), other);
  }

  void stallOwnerOfThatKey(Duration time) {
    SimProcess owner =
        cluster.caches.stream()
            .map(cluster::cache)
            .filter(cache -> cache.owns(SOUGHT))
            .findAny()
            .orElseThrow()
            .process();
    owner.pause();
    world.runFor(time);
    owner.resume();
  }

  private Key key(long number) {
    return Key.of("k" + Math.floorMod(number, shape.keys()));
  }

  private void query() {
    long offset = world.nowNanos() / shape.drift().toNanos();
    List<Key> keys =
        Stream.generate(() -> key(ranks.sample() - offset))
            .limit(random.nextInt(1, 2 * KEYS_PER_QUERY))
            .toList();
    time(any(clients).getAllAsync(keys), queryMillis);
  }

  /** Writes have a ranking of their own. */
  private void write() {
    time(any(clients).putAsync(key(ranks.sample() * 2_654_435_761L), VALUE), writeMillis);
  }

  private void time(CompletableFuture<?> operation, List<Double> millis) {
    long startNanos = world.nowNanos();
    operation.whenComplete((_, failure) ->
        millis.add(failure == null ? (world.nowNanos() - startNanos) / 1e6 : Double.MAX_VALUE));
  }

  Figures runFor(Duration time) {
    queryMillis.clear();
    writeMillis.clear();
    ToLongFunction<ClientStats> remoteKeys = stats -> stats.revalidated() + stats.sentWhole();
    long local = -sum(ClientStats::local);
    long remote = -sum(remoteKeys);
    long others = -world.wires().limitedMessages();
    readMessages = 0;
    leaseMessages = 0;
    world.runFor(time);
    local += sum(ClientStats::local);
    remote += sum(remoteKeys);
    others += world.wires().limitedMessages() - readMessages - leaseMessages;
    return new Figures(
        (double) local / (local + remote),
        (double) (readMessages + leaseMessages) / queryMillis.size(),
        (double) leaseMessages / queryMillis.size(),
        (double) others / queryMillis.size(),
        percentile(queryMillis, 50),
        percentile(queryMillis, 99),
        percentile(writeMillis, 99));
  }

  private long sum(ToLongFunction<ClientStats> count) {
    return clients.stream().map(RangefenceClient::stats).mapToLong(count).sum();
  }

  private static double percentile(List<Double> all, int percent) {
    Collections.sort(all);
    return all.get(all.size() * percent / 100);
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    disk.close();
  }
}
