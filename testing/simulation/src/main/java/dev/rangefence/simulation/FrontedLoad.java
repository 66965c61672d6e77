package dev.rangefence.simulation;

import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.simulation.Violation.Check;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writers of a fronted table, and readers whose every answer must be one of its states. */
final class FrontedLoad {
  static final String NAME = "t";
  static final List<Key> KEYS =
      IntStream.range(0, 12).mapToObj(id -> Key.of(Fronted.PREFIX + NAME + "/" + id)).toList();
  private static final List<Bytes> VALUES =
      List.of(Fronted.NO_ROWS, Bytes.utf8("[1]"), Bytes.utf8("[2]"));

  final SimFrontedDatabase database;
  private final RandomGenerator random;
  private final Tally tally;
  private final Consumer<Throwable> wrongAnswers;

  FrontedLoad(SimWorld world, Tally tally, Consumer<Throwable> wrongAnswers) {
    this.random = world.random();
    this.tally = tally;
    this.wrongAnswers = wrongAnswers;
    this.database = new SimFrontedDatabase(world, tally, valuesFor(KEYS));
  }

  void start(SimCluster cluster) {
    Loop loop = cluster.observer.loop();
    reserve(cluster);
    loop.every(Duration.ofMillis(25), this::write);
    loop.every(
        Duration.ofSeconds(11),
        () -> database.writeInRounds(valuesFor(pick(3, KEYS.size())), random.nextBoolean()));
    loop.every(
        Duration.ofSeconds(4),
        () ->
            database.cutOff(
                random.nextBoolean()
                    ? ""
                    : cluster.caches.get(random.nextInt(cluster.caches.size()))));
    for (int number = 0; number < 2; number++) {
      SimProcess process = cluster.newProcess("sql-reader-" + number, Role.CLIENT);
      ClientBuilder builder =
          RangefenceClient.builder(cluster.caches.stream().map(SimWorld::addressOf).toList())
              .loop(process.loop())
              .network(process);
      RangefenceClient client = (number == 0 ? builder.copies(Copies.NONE) : builder).build();
      process.loop().every(Duration.ofMillis(number == 0 ? 20 : 4), () -> read(client));
    }
  }

  private static void reserve(SimCluster cluster) {
    SimProcess operator = cluster.newProcess("sql-operator", Role.CLIENT);
    AdminClient admin =
        new AdminClient(operator, operator.loop(), cluster.controllerAddresses())
            .withTimeout(Duration.ofHours(1));
    admin
        .create(false)
        .thenCompose(_ -> admin.reserveFronted()); // The first waits for the founding.
  }

  /** One with no patience stands for DDL. */
  private void write() {
    Duration patience = Duration.ofSeconds(random.nextInt(400) == 0 ? 0 : 10);
    for (int burst = random.nextInt(8) == 0 ? 4 : 1; burst > 0; burst--) {
      database.write(
          valuesFor(pick(1 + random.nextInt(2), 1 + random.nextInt(KEYS.size()))), patience);
    }
  }

  private List<Key> pick(int count, int among) {
    return random.ints(count, 0, among).mapToObj(KEYS::get).toList();
  }

  /** There are few, so that values come back. */
  private Map<Key, Bytes> valuesFor(List<Key> keys) {
    Map<Key, Bytes> values = new LinkedHashMap<>();
    keys.forEach(key -> values.put(key, VALUES.get(random.nextInt(VALUES.size()))));
    return values;
  }

  private void read(RangefenceClient client) {
    List<Key> keys = pick(1 + random.nextInt(3), KEYS.size());
    int first = database.states().size() - 1;
    long localBefore = client.stats().local();
    CompletableFuture<List<Versioned>> read =
        random.nextBoolean()
            ? client.getAllAsync(keys)
            : client.snapshotAsync(view ->
                view.getAllAsync(keys.subList(0, 1))
                    .thenCompose(head ->
                        view.getAllAsync(keys.subList(1, keys.size()))
                            .thenApply(
                                rest -> Stream.concat(head.stream(), rest.stream()).toList())));
    tally.add("fronted keys from leased copies", client.stats().local() - localBefore);
    read.thenAccept(answers -> {
      List<Bytes> values =
          answers.stream().map(it -> it.found() ? it.value() : Fronted.NO_ROWS).toList();
      tally.add("fronted reads");
      if (database.states().subList(first, database.states().size()).stream()
          .noneMatch(state -> keys.stream().map(state::get).toList().equals(values))) {
        wrongAnswers.accept(
            new Violation(Check.ONE_INSTANT, "fronted " + keys + " were never " + values));
      }
    });
  }
}
