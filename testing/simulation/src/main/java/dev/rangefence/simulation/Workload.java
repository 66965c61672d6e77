package dev.rangefence.simulation;

import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import dev.rangefence.verify.history.Recorder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Clients that fight over a few keys, in bursts, so that operations on one key overlap. Half of the
 * keys are seldom written, which is what makes clients lease them. Five keys share a tag, under two
 * prefixes, and also take batches and listings.
 *
 * <p>With {@code everyWayIn}, each client process has two clients that share their copies, and
 * applications inside the cache servers read the keys that are being written.
 */
final class Workload {
  private static final int MAX_OPEN_PER_CLIENT = 12;
  private static final Duration MAX_PAUSE = Duration.ofMillis(250);
  private static final int MAX_BURST = 6;
  private static final Duration MAX_LISTING_PAUSE = Duration.ofMillis(40);

  final List<Key> keys;
  final List<Key> tagged;
  final List<String> clientNames;
  final RandomGenerator random;
  final Timeline timeline;
  final Tally tally;

  private final Consumer<Throwable> wrongAnswers;
  private final SimCluster cluster;
  private final boolean everyWayIn;
  private final boolean listsOften;
  private final LinkedReaders linked;
  private final List<Prefix> prefixes;
  private final List<SimClient> clients;
  private final Map<String, Integer> openCalls = new HashMap<>();
  private final double writeChance;
  private final double tagChance;
  private final int maxValueBytes;
  private int focus;
  private boolean stopped;

  Workload(
      SimCluster cluster,
      boolean everyWayIn,
      boolean listsOften,
      Recorder recorder,
      Tally tally,
      Consumer<Throwable> wrongAnswers) {
    this.cluster = cluster;
    this.everyWayIn = everyWayIn;
    this.listsOften = listsOften;
    this.linked = new LinkedReaders(cluster, this);
    this.wrongAnswers = wrongAnswers;
    this.random = cluster.world.random();
    this.timeline = cluster.oracle.timeline;
    this.tally = tally;
    // Now and then there is so much data that entries are evicted, and tablets split by size.
    boolean bulky = random.nextInt(25) == 0;
    long salt = random.nextInt(1_000_000);
    String tag = "{" + salt + "}";
    prefixes = Stream.of("", "a/", "b/").map(name -> Prefix.of(tag + name)).toList();
    tagged = Stream.of("a/1", "a/2", "a/3", "b/1", "b/2").map(name -> Key.of(tag + name)).toList();
    Stream<Key> plain =
        IntStream.range(0, bulky ? 55 : random.nextInt(3, 10))
            .mapToObj(i -> Key.of(salt + "-" + i));
    keys = Stream.concat(plain, tagged.stream()).toList();
    writeChance = random.nextDouble(0.1, 0.5);
    tagChance = random.nextInt(4) == 0 ? 0 : random.nextDouble(0.5);
    maxValueBytes = bulky ? 240_000 : 64;
    clientNames = SimCluster.names("client", random.nextInt(2, 5));
    clients =
        clientNames.stream()
            .map(name -> cluster.newProcess(name, Role.CLIENT))
            .flatMap(process ->
                connect(process).stream().map(api -> new SimClient(process, api, this, recorder)))
            .toList();
  }

  void start() {
    clients.forEach(this::pause);
    if (listsOften) {
      clients.forEach(this::keepListing);
    }
  }

  private void keepListing(SimClient client) {
    if (!stopped) {
      client
          .process
          .loop()
          .schedule(
              random.nextLong(MAX_LISTING_PAUSE.toNanos()),
              () -> {
                listSideBySide(client);
                keepListing(client);
              });
    }
  }

  private void listSideBySide(SimClient client) {
    ifFewAreOpen(client.process.name() + " lists", () -> client.readSideBySide(prefixes));
  }

  /** A page is offered and granted within microseconds, which a write seldom falls into. */
  private void listAroundAWrite() {
    if (listsOften) {
      for (SimClient client : clients) {
        client
            .process
            .loop()
            .schedule(random.nextInt(1 << random.nextInt(10, 20)), () -> listSideBySide(client));
      }
    }
  }

  void stop() {
    stopped = true;
    for (SimClient client : clients) {
      ClientStats stats = client.api.stats();
      tally.add("read locally", stats.local());
      tally.add("read by revalidation", stats.revalidated());
      tally.add("read whole", stats.sentWhole());
      tally.add("read through a backup", stats.throughBackup());
      tally.add("read in a second round", stats.secondRounds());
      tally.add("read run again", stats.reruns());
    }
  }

  /** Has each client write and then read every key, and tries again until that has worked. */
  CompletableFuture<Void> touchEveryKey() {
    return CompletableFuture.allOf(
        clients.stream()
            .flatMap(client -> keys.stream().map(key -> touch(client, key)))
            .toArray(CompletableFuture[]::new));
  }

  /** The key that most operations are about just now, and that faults should aim at. */
  Key focus() {
    return keys.get(focus);
  }

  Key pickKey() {
    if (random.nextInt(50) == 0) {
      focus = random.nextInt(keys.size());
    }
    return random.nextBoolean() ? focus() : keys.get(random.nextInt(keys.size()));
  }

  Prefix pickPrefix() {
    return prefixes.get(random.nextInt(prefixes.size()));
  }

  List<Key> keysUnder(Prefix prefix) {
    return tagged.stream().filter(prefix::matches).toList();
  }

  int valueBytes() {
    return random.nextInt(maxValueBytes);
  }

  /** A future would swallow a violation, so that is handed on. */
  <T> CompletableFuture<T> checked(CompletableFuture<T> call, Consumer<T> check) {
    return call.thenApply(result -> {
      try {
        check.accept(result);
      } catch (RuntimeException | AssertionError failure) {
        wrongAnswers.accept(failure);
      }
      return result;
    });
  }

  ClientBuilder builderFor(SimProcess process) {
    return RangefenceClient.builder(cluster.caches.stream().map(SimWorld::addressOf).toList())
        .compression(true)
        .name(process.name())
        .loop(process.loop())
        .network(process)
        .copies(
            random.nextBoolean() ? Copies.BOTH : List.of(Copies.values()).get(random.nextInt(4)));
  }

  private List<RangefenceClient> connect(SimProcess process) {
    ClientBuilder builder = builderFor(process);
    return everyWayIn
        ? builder.buildOnEach(List.of(process.loop(), process.newLoop()))
        : List.of(builder.build());
  }

  private void pause(SimClient client) {
    if (!stopped) {
      long pauseNanos = random.nextLong(MAX_PAUSE.toNanos() * clients.size() / clientNames.size());
      client.process.loop().schedule(pauseNanos, () -> burst(client));
    }
  }

  private void burst(SimClient client) {
    for (int i = random.nextInt(MAX_BURST); i >= 0; i--) {
      long delayNanos = random.nextInt(1 << random.nextInt(10, 24));
      client.process.loop().schedule(delayNanos, () -> operate(client));
    }
    pause(client);
  }

  private void operate(SimClient client) {
    ifFewAreOpen(client.process.name(), () -> call(client));
  }

  private void ifFewAreOpen(String name, Supplier<CompletableFuture<?>> call) {
    if (openCalls.getOrDefault(name, 0) < MAX_OPEN_PER_CLIENT && !stopped) {
      openCalls.merge(name, 1, Integer::sum);
      call.get().whenComplete((_, _) -> openCalls.merge(name, -1, Integer::sum));
    }
  }

  private CompletableFuture<?> call(SimClient client) {
    if (random.nextDouble() < tagChance) {
      Prefix prefix = pickPrefix();
      listAroundAWrite();
      return random.nextDouble() < writeChance ? client.batch(prefix) : client.list(prefix);
    }
    Key key = pickKey();
    if (random.nextDouble() < writeChance / (keys.indexOf(key) % 2 == 0 ? 1 : 15)) {
      if (everyWayIn) {
        linked.readAround(key);
      }
      listAroundAWrite();
      return client.write(key, client.pickCondition(key));
    }
    return random.nextInt(5) == 0 ? client.readInSteps(key) : client.read(key);
  }

  private CompletableFuture<Void> touch(SimClient client, Key key) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    client.process.loop().execute(() -> touch(client, key, done));
    return done;
  }

  private void touch(SimClient client, Key key, CompletableFuture<Void> done) {
    client
        .write(key, Condition.always())
        .thenCombine(
            client.read(key).handle((_, failure) -> failure == null),
            (outcome, wasRead) -> wasRead && outcome instanceof WriteOutcome.Committed)
        .thenAccept(worked -> {
          if (worked) {
            done.complete(null);
          } else {
            client.process.loop().schedule(MAX_PAUSE, () -> touch(client, key, done));
          }
        });
  }
}
