package dev.rangefence.cli.local;

import com.google.errorprone.annotations.FormatMethod;
import dev.rangefence.client.ClientStats;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteException;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.Churner;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Rule;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.directory.RefusedWrite;
import dev.rangefence.store.directory.StorageAdmin;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The demo's scenes. Every figure is measured, and every claim is checked before it is printed. */
final class Tour {
  private static final Key GRANT = Key.of("acl:alice:payroll");
  private static final Bytes ALLOW = Bytes.utf8("allow");
  private static final Bytes DENY = Bytes.utf8("deny");
  private static final int OBJECTS = 200;
  private static final int OBJECT_BYTES = 20_000;
  private static final int QUERIES = 5_000;
  private static final int KEYS_PER_QUERY = 8;
  private static final int MOVES_PER_MINUTE = 500;
  private static final int STALL_ATTEMPTS = 4;
  private static final Duration STALL = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final LocalCluster cluster;
  private final RangefenceClient admin;
  private final RangefenceClient application;
  private final Random random = new Random();

  Tour(LocalCluster cluster, RangefenceClient admin, RangefenceClient application) {
    this.cluster = cluster;
    this.admin = admin;
    this.application = application;
  }

  void run() throws WriteException {
    hits();
    move();
    revocation();
    stalledWrite();
  }

  private void hits() {
    scene("1. Hits, while ranges move %d times a minute", MOVES_PER_MINUTE);
    List<Key> keys = IntStream.range(0, OBJECTS).mapToObj(i -> Key.of("product:" + i)).toList();
    List<Bytes> values = keys.stream().map(_ -> randomObject()).toList();
    IntStream.range(0, OBJECTS)
        .mapToObj(i -> admin.putAsync(keys.get(i), values.get(i)))
        .toList()
        .forEach(write -> write.join());
    say("Wrote %d objects of 20 KB, each to three disks.", OBJECTS);
    long[] nanos = new long[QUERIES];
    Churner churner = Churner.start(cluster.access(), MOVES_PER_MINUTE, random.nextLong(), _ -> {});
    try (churner) {
      for (int query = 0; query < QUERIES; query++) {
        int[] wanted = random.ints(KEYS_PER_QUERY, 0, OBJECTS).toArray();
        long start = System.nanoTime();
        var answers = application.getAll(Arrays.stream(wanted).mapToObj(keys::get).toList());
        nanos[query] = System.nanoTime() - start;
        for (int i = 0; i < wanted.length; i++) {
          check(answers.get(i).value().equals(values.get(wanted[i])), "a read gave a wrong value");
        }
      }
    }
    Arrays.sort(nanos);
    ClientStats stats = application.stats();
    say(
        "%,d queries of %d keys, every answer checked: median %.3f ms, p99 %.2f ms, across %d"
            + " moves.",
        QUERIES,
        KEYS_PER_QUERY,
        nanos[QUERIES / 2] / 1e6,
        nanos[QUERIES * 99 / 100] / 1e6,
        churner.completed());
    say(
        "%,d hits needed no message, %,d only a version check, and %,d values were sent whole.",
        stats.local(), stats.revalidated(), stats.sentWhole());
  }

  private Bytes randomObject() {
    byte[] object = new byte[OBJECT_BYTES];
    random.nextBytes(object);
    return Bytes.wrap(object);
  }

  private void move() throws WriteException {
    scene("2. A move");
    admin.put(GRANT, ALLOW);
    RangeInfo before = locate();
    say("%s = allow. %s owns its range, with token %s.", GRANT, before.owner(), before.token());
    long start = System.nanoTime();
    RangeInfo after = moveAway(before);
    double millis = (System.nanoTime() - start) / 1e6;
    say(
        "Moved it to %s in %.1f ms. Storage now takes only token %s.",
        after.owner(), millis, after.token());
    expect(ALLOW);
  }

  private void revocation() throws WriteException {
    scene("3. A revocation, seen at once");
    long localBefore = application.stats().local();
    for (int i = 0; i < 1000; i++) {
      check(application.get(GRANT).value().equals(ALLOW), "a read gave a wrong value");
    }
    long local = application.stats().local() - localBefore;
    say("The application checks it 1,000 times, %d of them from its own memory.", local);
    admin.put(GRANT, DENY);
    say("Another client sets it to deny, and is told that this has committed.");
    expect(DENY);
  }

  private void stalledWrite() {
    scene("4. A write that stalls in the network, and arrives after its sender lost the range");
    for (int attempt = 1; !isFencedAfterStalling(); attempt++) {
      check(attempt < STALL_ATTEMPTS, "no stalled write met storage's guard");
      say("It reached a storage node that had stopped leading, and met no guard. Once more:");
    }
    expect(DENY);
  }

  /** A write in the network is addressed to one storage node, so it needs that node to lead on. */
  private boolean isFencedAfterStalling() {
    StorageAdmin storage = cluster.access().storage();
    check(
        Waiting.until(PATIENCE, () -> storage.overview().join().settled()),
        "storage's leaders never settled");
    RangeInfo before = locate();
    String owner = Objects.requireNonNull(before.owner());
    Rule hold = Rule.hold(owner, Role.STORAGE.label());
    cluster.faults().addAt(ALLOW, hold);
    WriteOutcome outcome = admin.write(GRANT, ALLOW, Condition.always(), STALL).join();
    check(outcome instanceof WriteOutcome.Unknown, "the stalled write ended as " + outcome);
    check(
        Waiting.until(PATIENCE, () -> cluster.faults().rules().contains(hold)),
        "the write never left for storage");
    say(
        "A write of allow stalls between %s and storage. Its client is told: outcome unknown.",
        owner);
    RangeInfo after = moveAway(before);
    say("The range moves to %s, with token %s.", after.owner(), after.token());
    cluster.faults().heal();
    // Nobody has written the key since it was denied, and earlier attempts had lower tokens.
    Version committed = application.get(GRANT).version();
    Supplier<Stream<RefusedWrite>> refusals =
        () ->
            storage.refusedWrites(GRANT.position()).join().stream()
                .filter(write -> write.sender().equals(owner) && write.version().isAbove(committed))
                .filter(write -> write.version().token().compareTo(before.token()) >= 0);
    check(
        Waiting.until(PATIENCE, () -> refusals.get().findAny().isPresent()),
        "storage never saw the stalled write");
    Optional<RefusedWrite> fenced =
        refusals.get().filter(write -> write.why() == RefusedWrite.Why.FENCED).findFirst();
    fenced.ifPresent(write ->
        say(
            "The network heals. The write reaches %s with token %s, and is refused: %s.",
            write.node(), write.version().token(), write.why()));
    return fenced.isPresent();
  }

  private RangeInfo locate() {
    return cluster.admin().locate(GRANT.position()).join();
  }

  private RangeInfo moveAway(RangeInfo range) {
    String other =
        cluster.nodes(Role.CACHE).stream()
            .map(LocalNode::name)
            .filter(name -> !name.equals(range.owner()))
            .findFirst()
            .orElseThrow();
    return cluster.admin().move(GRANT.position(), other).join();
  }

  private void expect(Bytes wanted) {
    Bytes read = application.get(GRANT).value();
    check(read.equals(wanted), "the application read " + read.toUtf8());
    say("The application's next read: %s.", read.toUtf8());
  }

  static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new CommandFailure(Exit.NO, "the demo failed: " + otherwise);
    }
  }

  @FormatMethod
  static void scene(String format, Object... values) {
    System.out.println("\n" + String.format(Locale.ROOT, format, values));
  }

  @FormatMethod
  static void say(String format, @Nullable Object... values) {
    System.out.println("   " + String.format(Locale.ROOT, format, values));
  }
}
