package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What {@link FullHeapTest} runs, in its copy of the classes. */
public final class FullHeapStory {
  /** How long memory stays short, and what becomes of the link whose frame was being handled. */
  enum Shortage {
    ONCE(0, true),
    FOR_A_WHILE(30_000_000, true),

    /** The transport would end it. Answers must be right even so, though calls may fail on. */
    WITH_THE_LINK_LEFT_OPEN(0, false);

    final long nanos;
    final boolean endsLink;

    Shortage(long nanos, boolean endsLink) {
      this.nanos = nanos;
      this.endsLink = endsLink;
    }
  }

  private static final List<Key> KEYS =
      IntStream.range(0, 6).mapToObj(i -> Key.of("acl:" + i)).toList();
  private static final Key OWN = Key.of("own");
  private static final int TIMES_AT_ONE_PLACE = 2;
  private static @Nullable FullHeapStory current;

  private final SimWorld world = new SimWorld(1);
  private final Shortage shortage;
  private final SimCluster cluster;
  private final RangefenceClient admin;
  private final Set<String> struck = new HashSet<>();
  private @Nullable FragileProcess app;
  private List<String> passed = new ArrayList<>();
  private @Nullable String place;
  private long fullUntilNanos;
  private boolean armed;
  private int round;
  private @Nullable Object lastEnding;

  private FullHeapStory(Shortage shortage, FileSystem disk) {
    this.shortage = shortage;
    SimCluster.Shape shape =
        new SimCluster.Shape(
            2,
            ControllerSettings.defaults().withRanges(4).withSharder(false),
            CacheSettings.defaults().withLoops(1).withMemoryBytes(16 << 20));
    cluster = new SimCluster(world, disk.getPath("/raft"), new Tally(), shape);
    world.runFor(ofSeconds(15));
    SimProcess operator = world.process("operator", Role.CLIENT);
    AdminClient mover = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
    // A read must keep one server's values while it waits for the other's.
    for (Key key : KEYS) {
      world.await(mover.move(key.position(), key.position() < 0 ? "cache-1" : "cache-2"));
    }
    admin = client(new FragileProcess(cluster.newProcess("admin", Role.CLIENT), true));
  }

  /** Returns what went wrong, if anything did. */
  public static @Nullable String failureOf(String shortage) throws IOException {
    Simulate.silenceLogs();
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      FullHeapStory story = new FullHeapStory(Shortage.valueOf(shortage), disk);
      current = story;
      try {
        List<String> failures = new ArrayList<>();
        do {
          try {
            story.play();
          } catch (AssertionError wrong) {
            failures.add(wrong.getMessage() + ", after a failed allocation at " + story.place);
          }
        } while (story.place != null);
        if (story.struck.size() < 100) {
          failures.add("only " + story.struck.size() + " allocations failed");
        }
        return failures.isEmpty() ? null : String.join("\n", failures);
      } finally {
        story.cluster.close();
      }
    }
  }

  /** Comes before each allocation. Each play fails the first that has not failed yet. */
  public static void allocate() {
    FullHeapStory story = current;
    if (story != null && story.armed && story.app != null && story.app.isAllocating()) {
      story.failInTurn();
    }
  }

  private void failInTurn() {
    if (place == null) {
      String here =
          StackWalker.getInstance()
              .walk(frames ->
                  frames.skip(2).limit(2).map(f -> f + "@" + f.getByteCodeIndex()).toList())
              .toString();
      passed.add(here);
      long times = passed.stream().filter(here::equals).count();
      if (times > TIMES_AT_ONE_PLACE || !struck.add(here + times)) {
        return;
      }
      place = here + " the " + times + ". time";
      fullUntilNanos = world.nowNanos() + shortage.nanos;
    } else if (world.nowNanos() >= fullUntilNanos) {
      return;
    }
    throw new OutOfMemoryError("Java heap space");
  }

  private RangefenceClient client(FragileProcess process) {
    return RangefenceClient.builder(cluster.caches.stream().map(SimWorld::addressOf).toList())
        .loop(process.loop())
        .network(process)
        .readTimeout(ofMillis(200))
        .writeTimeout(ofSeconds(1))
        .build();
  }

  private void play() {
    armed = false;
    place = null;
    passed = new ArrayList<>();
    SimProcess process = cluster.newProcess("app", Role.CLIENT);
    app = new FragileProcess(process, shortage.endsLink);
    RangefenceClient client = client(app);
    rewrite();
    world.await(client.ready());
    armed = true;
    for (int i = 0; i < 3; i++) {
      read(client); // Fetched, then leased, then read from copies.
    }
    rewrite();
    read(client);
    WriteOutcome outcome = outcomeOf(() -> client.write(OWN, valueOf(OWN), Condition.always()));
    armed = false;
    boolean applied =
        valueOf(OWN)
            .equals(world.await(admin.getAsync(OWN).thenApply(v -> v.found() ? v.value() : null)));
    require(
        applied
            ? !(outcome instanceof WriteOutcome.Refused)
            : !(outcome instanceof WriteOutcome.Committed),
        "a write's outcome was wrong");
    world.runFor(ofMillis(100));
    outcomeOf(() -> client.getAsync(Key.of("another"))); // Its reply renews the leases.
    boolean works =
        read(client)
            && outcomeOf(() -> client.write(OWN, null, Condition.always()))
                instanceof WriteOutcome.Committed;
    require(works || !shortage.endsLink, "the client did not recover: " + lastEnding);
    client.close();
    world.runFor(ofMillis(5));
  }

  private void rewrite() {
    round++;
    KEYS.stream().map(key -> admin.putAsync(key, valueOf(key))).toList().forEach(world::await);
  }

  /** Half of the values are too large to lie among the copies' cells. */
  private Bytes valueOf(Key key) {
    return Bytes.utf8((key.toUtf8() + "=" + round).repeat(KEYS.indexOf(key) % 2 == 0 ? 1 : 300));
  }

  /** Two reads that share their requests. Says whether both were answered. */
  private boolean read(RangefenceClient client) {
    List<Key> reversed = KEYS.reversed();
    CompletableFuture<List<Versioned>> first = call(() -> client.getAllAsync(KEYS));
    CompletableFuture<List<Versioned>> second = call(() -> client.getAllAsync(reversed));
    boolean firstAnswered = check(KEYS, outcomeOf(() -> first));
    return check(reversed, outcomeOf(() -> second)) && firstAnswered;
  }

  private boolean check(List<Key> keys, @Nullable List<Versioned> answers) {
    for (int i = 0; answers != null && i < keys.size(); i++) {
      require(
          answers.get(i).found() && answers.get(i).value().equals(valueOf(keys.get(i))),
          "a read was wrong");
    }
    return answers != null;
  }

  private <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> call) {
    try {
      return app.call(call);
    } catch (OutOfMemoryError full) {
      return CompletableFuture.failedFuture(full);
    }
  }

  /** Null if the call fails. */
  private <T> @Nullable T outcomeOf(Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> future = call(call);
    require(world.tryUntil(future::isDone, ofSeconds(2)), "a call never ended");
    T result = future.exceptionally(_ -> null).join();
    if (result == null || result instanceof WriteOutcome) {
      lastEnding = result == null ? future.exceptionNow() : result;
    }
    return result;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
