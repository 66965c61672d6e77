package dev.rangefence.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.control.admin.AdminMessage.Loss;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.simulation.Violation.Check;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seed in which a database restarts, fails over and is rolled back under load, while the
 * controllers are silent and cache servers die (H1 to H6, H8). Each round ends with a repair: an
 * operator answers a refusal by bringing back the former database, or by accepting the loss.
 */
public final class DatabaseDisasters {
  private static final int ROUNDS = 4;
  private static final int KEYS = 6;
  private static final Duration STEP = Duration.ofMillis(10);
  private static final Duration RECOVERY = Duration.ofSeconds(30);

  private final SimWorld world;
  private final RandomGenerator random;
  private final DatabaseCluster cluster;
  private final SimDatabase database;
  private final List<Register> registers = new ArrayList<>();
  private final List<Throwable> wrongAnswers = new ArrayList<>();
  private @Nullable Runnable bringBack;
  private boolean everReplaced;
  private boolean writing = true;
  private int acknowledged;

  DatabaseDisasters(SimWorld world, DatabaseCluster cluster) {
    this.world = world;
    this.random = world.random();
    this.cluster = cluster;
    this.database = cluster.database;
    List<RangefenceClient> clients =
        List.of(
            cluster.newClient("client-1", Copies.BOTH), cluster.newClient("client-2", Copies.NONE));
    for (int i = 0; i < KEYS; i++) {
      registers.add(new Register(Key.of("key-" + i), clients.get(i % 2), clients.get(1 - i % 2)));
    }
  }

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) {
    return failureIn(seed, (world, cluster) -> new DatabaseDisasters(world, cluster).play());
  }

  static @Nullable String failureIn(long seed, BiConsumer<SimWorld, DatabaseCluster> story) {
    SimWorld world = new SimWorld(seed);
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
        DatabaseCluster cluster = new DatabaseCluster(world, disk.getPath("/raft"))) {
      story.accept(world, cluster);
      return null;
    } catch (IOException | RuntimeException | AssertionError failure) {
      return failure.toString();
    }
  }

  private void play() {
    awaitService();
    for (int round = 0; round < ROUNDS; round++) {
      for (int faults = random.nextInt(3); faults > 0; faults--) {
        disturb();
        run(random.nextInt(1 << random.nextInt(6, 13)));
      }
      if (random.nextBoolean()) {
        // A power cut in the very instant in which a client hears of its write.
        int before = acknowledged;
        runUntil(() -> acknowledged > before, Duration.ofSeconds(1));
        cluster.caches.stream().filter(_ -> random.nextInt(4) > 0).forEach(cluster::kill);
        cluster.controllers.stream().filter(_ -> random.nextInt(4) > 0).forEach(cluster::kill);
      }
      strikeDatabase();
      run(random.nextInt(1 << random.nextInt(6, 14)));
      heal();
      awaitService();
    }
  }

  private void disturb() {
    String cache = pick(cluster.caches);
    switch (random.nextInt(9)) {
      case 0 -> cluster.controllers.forEach(cluster::kill);
      case 1 -> cluster.controllers.forEach(name -> cluster.process(name).pause());
      case 2 -> cluster.kill(pick(cluster.controllers));
      case 3 -> world.wires().hold(cache, "controller-*");
      case 4 -> world.wires().hold("controller-*", cache);
      case 5 -> cluster.process(cache).pause();
      case 6 -> cluster.kill(cache);
      case 7 -> database.cutOff.add(random.nextBoolean() ? cache : pick(cluster.controllers));
      default -> cluster.admin.move(pick(registers).key.position(), cache);
    }
  }

  private void strikeDatabase() {
    int lost = random.nextInt(1, 2 << random.nextInt(4));
    switch (random.nextInt(6)) {
      case 0 -> database.restart();
      case 1 -> onReplaced(database.failOver(0));
      case 2 -> onReplaced(database.failOver(lost));
      default -> onReplaced(database.rollBack(lost));
    }
  }

  void onReplaced(Runnable undo) {
    bringBack = undo;
    everReplaced = true;
  }

  void heal() {
    world.wires().heal();
    world.processes().forEach(SimProcess::resume);
    database.cutOff.clear();
    cluster.startWhatIsDown();
  }

  /** First each key must be read as the database has it, and then it must take a write. */
  void awaitService() {
    writing = false;
    awaitWithOperator("is read as the database has it", Register::isReadAsStored);
    writing = true;
    registers.forEach(register -> register.written = false);
    awaitWithOperator("takes writes", register -> register.written);
    bringBack = null;
  }

  private void awaitWithOperator(String what, Predicate<Register> works) {
    long deadlineNanos = world.nowNanos() + RECOVERY.toNanos();
    CompletableFuture<?> operating = completedFuture(null);
    while (!runUntil(() -> registers.stream().allMatch(works), Duration.ofMillis(500))) {
      if (world.nowNanos() > deadlineNanos) {
        throw new Violation(Check.RECOVERY, "not every key " + what);
      } else if (operating.isDone()) {
        operating = cluster.admin.loss().thenCompose(this::answer);
      }
    }
  }

  CompletableFuture<?> answer(Optional<Loss> loss) {
    if (loss.isEmpty() || !loss.get().equals(Loss.of(database.now().id(), loss.get().commits()))) {
      return completedFuture(null);
    } else if (!everReplaced) {
      wrongAnswers.add(new Violation(Check.RECOVERY, "a plain restart needs an operator"));
    }
    if (mayBringBack()) {
      return completedFuture(null);
    }
    database.giveUpLosses();
    return cluster.admin.acceptLoss(loss.get());
  }

  /** Says whether the operator has chosen to bring back the former database. */
  boolean mayBringBack() {
    Runnable former = bringBack;
    bringBack = null;
    if (former == null || random.nextInt(3) != 0) {
      return false;
    }
    former.run();
    return true;
  }

  void run(int millis) {
    runUntil(() -> false, Duration.ofMillis(millis));
  }

  private boolean runUntil(BooleanSupplier done, Duration limit) {
    long deadlineNanos = world.nowNanos() + limit.toNanos();
    boolean came = false;
    while (!came && world.nowNanos() < deadlineNanos) {
      registers.forEach(Register::step);
      came = world.tryUntil(done, STEP);
      if (!wrongAnswers.isEmpty()) {
        throw new AssertionError(wrongAnswers.getFirst());
      }
    }
    return came;
  }

  <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** A key that one client writes now and then, and another reads. */
  private final class Register {
    final Key key;
    boolean written;
    private final RangefenceClient writer;
    private final RangefenceClient reader;
    private CompletableFuture<?> write = completedFuture(null);
    private CompletableFuture<?> read = completedFuture(null);
    private long sent;
    private @Nullable Version found;
    private long foundOn;

    Register(Key key, RangefenceClient writer, RangefenceClient reader) {
      this.key = key;
      this.writer = writer;
      this.reader = reader;
    }

    void step() {
      if (writing && write.isDone() && random.nextInt(20) == 0) {
        Bytes value = Bytes.utf8(Long.toString(++sent));
        write =
            writer
                .write(key, value, Condition.always(), writer.writeTimeout())
                .thenAccept(outcome -> checked(() -> onWritten(outcome)));
      }
      if (read.isDone() && random.nextInt(5) == 0) {
        Version floor = database.lastTold(key);
        long instance = database.now().id();
        read =
            reader
                .getAsync(key)
                .thenAccept(answer -> checked(() -> onRead(answer.version(), floor, instance)));
      }
    }

    boolean isReadAsStored() {
      Version stored = database.copy().tables.read(key).join().version();
      return foundOn == database.now().id()
          && found != null
          && (found.isAbsent() ? stored.isAbsent() : found.equals(stored));
    }

    private void onWritten(WriteOutcome outcome) {
      if (outcome instanceof WriteOutcome.Committed(Version version)) {
        written = true;
        acknowledged++;
        database.onTold(key, version);
      }
    }

    private void onRead(Version version, Version floor, long instance) {
      found = version;
      foundOn = instance;
      database.checkFresh(key, version, floor);
      database.onTold(key, version);
    }

    /** A future would swallow a violation. */
    private void checked(Runnable check) {
      try {
        check.run();
      } catch (Violation violation) {
        wrongAnswers.add(violation);
      }
    }
  }
}
