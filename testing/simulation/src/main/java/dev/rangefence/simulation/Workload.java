package dev.rangefence.simulation;

import dev.rangefence.client.ClientStats;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import dev.rangefence.verify.history.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Clients that fight over a few keys, in bursts, so that operations on one key overlap. Half of the
 * keys are seldom written, which is what makes clients lease them.
 */
final class Workload {
  private static final int MAX_OPEN_PER_CLIENT = 12;
  private static final Duration MAX_PAUSE = Duration.ofMillis(250);
  private static final int MAX_BURST = 6;

  final List<Key> keys;
  final List<String> clientNames;

  private final RandomGenerator random;
  private final Recorder recorder;
  private final Tally tally;
  private final List<Client> clients = new ArrayList<>();
  private final double writeChance;
  private final int maxValueBytes;
  private int focus;
  private boolean stopped;

  Workload(SimCluster cluster, Recorder recorder, Tally tally) {
    this.random = cluster.world.random();
    this.recorder = recorder;
    this.tally = tally;
    // Now and then there is so much data that entries are evicted, and tablets split by size.
    boolean bulky = random.nextInt(25) == 0;
    long salt = random.nextInt(1_000_000);
    keys =
        IntStream.range(0, bulky ? 60 : random.nextInt(3, 13))
            .mapToObj(i -> Key.of(i % 4 == 3 ? "{" + salt + "}" + i : salt + "-" + i))
            .toList();
    writeChance = random.nextDouble(0.1, 0.5);
    maxValueBytes = bulky ? 240_000 : 64;
    clientNames = SimCluster.names("client", random.nextInt(2, 5));
    for (String name : clientNames) {
      clients.add(new Client(cluster.newProcess(name, Role.CLIENT), cluster.caches));
    }
  }

  void start() {
    clients.forEach(Client::pause);
  }

  void stop() {
    stopped = true;
    for (Client client : clients) {
      ClientStats stats = client.api.stats();
      tally.add("read locally", stats.local());
      tally.add("read by revalidation", stats.revalidated());
      tally.add("read whole", stats.sentWhole());
      tally.add("read through a backup", stats.throughBackup());
    }
  }

  /** Has each client write and then read every key, and tries again until that has worked. */
  CompletableFuture<Void> touchEveryKey() {
    return CompletableFuture.allOf(
        clients.stream()
            .flatMap(client -> keys.stream().map(client::touch))
            .toArray(CompletableFuture[]::new));
  }

  /** The key that most operations are about just now, and that faults should aim at. */
  Key focus() {
    return keys.get(focus);
  }

  private Key pickKey() {
    if (random.nextInt(50) == 0) {
      focus = random.nextInt(keys.size());
    }
    return random.nextBoolean() ? focus() : keys.get(random.nextInt(keys.size()));
  }

  private final class Client {
    private final SimProcess process;
    private final RangefenceClient api;
    private final Map<Key, Version> lastSeen = new HashMap<>();
    private int open;

    Client(SimProcess process, List<String> seeds) {
      this.process = process;
      this.api =
          RangefenceClient.builder(seeds.stream().map(SimWorld::addressOf).toList())
              .name(process.name())
              .loop(process.loop())
              .network(process)
              .copies(
                  random.nextBoolean()
                      ? Copies.BOTH
                      : List.of(Copies.values()).get(random.nextInt(4)))
              .build();
    }

    void pause() {
      if (!stopped) {
        process.loop().schedule(random.nextLong(MAX_PAUSE.toNanos()), this::burst);
      }
    }

    private void burst() {
      for (int i = random.nextInt(MAX_BURST); i >= 0; i--) {
        process.loop().schedule(random.nextInt(1 << random.nextInt(10, 24)), this::operate);
      }
      pause();
    }

    private void operate() {
      if (open < MAX_OPEN_PER_CLIENT && !stopped) {
        Key key = pickKey();
        boolean writes = random.nextDouble() < writeChance / (keys.indexOf(key) % 2 == 0 ? 1 : 15);
        open++;
        (writes ? write(key, pickCondition(key)) : read(key)).whenComplete((_, _) -> open--);
      }
    }

    private Condition pickCondition(Key key) {
      return switch (random.nextInt(8)) {
        case 0, 1 -> Condition.ifVersion(lastSeen.getOrDefault(key, Version.ABSENT));
        case 2 -> Condition.ifAbsent();
        case 3 -> Condition.ifPresent();
        default -> Condition.always();
      };
    }

    private CompletableFuture<?> read(Key first) {
      List<Key> wanted =
          Stream.concat(Stream.of(first), Stream.generate(Workload.this::pickKey))
              .limit(random.nextInt(1, 5))
              .toList();
      return recorder
          .read(process.name(), wanted, () -> api.getAllAsync(wanted))
          .thenAccept(answers -> lastSeen.put(first, answers.getFirst().version()));
    }

    private CompletableFuture<WriteOutcome> write(Key key, Condition condition) {
      String name = process.name();
      CompletableFuture<WriteOutcome> outcome =
          random.nextInt(6) == 0
              ? recorder.delete(name, key, condition, () -> api.write(key, null, condition))
              : recorder.put(
                  name,
                  key,
                  random.nextInt(maxValueBytes),
                  condition,
                  value -> api.write(key, value, condition));
      outcome.thenAccept(done -> tally.add("outcome " + done.getClass().getSimpleName()));
      return outcome;
    }

    CompletableFuture<Void> touch(Key key) {
      CompletableFuture<Void> done = new CompletableFuture<>();
      process.loop().execute(() -> touch(key, done));
      return done;
    }

    private void touch(Key key, CompletableFuture<Void> done) {
      write(key, Condition.always())
          .thenCombine(
              read(key).handle((_, failure) -> failure == null),
              (outcome, wasRead) -> wasRead && outcome instanceof WriteOutcome.Committed)
          .thenAccept(worked -> {
            if (worked) {
              done.complete(null);
            } else {
              process.loop().schedule(MAX_PAUSE, () -> touch(key, done));
            }
          });
    }
  }
}
