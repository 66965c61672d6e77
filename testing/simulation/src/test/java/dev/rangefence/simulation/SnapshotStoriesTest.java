package dev.rangefence.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.client.Batch;
import dev.rangefence.client.Copies;
import dev.rangefence.client.ListCursor;
import dev.rangefence.client.Listing;
import dev.rangefence.client.ProvisionalReader;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Snapshot;
import dev.rangefence.client.ValueReader;
import dev.rangefence.client.Versioned;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.StampedPage;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Reads of several keys on a whole simulated cluster. Ada is in a group, and a secret is not shared
 * with it. She is removed, and then it is shared. Nobody may see her in the group and it shared.
 */
class SnapshotStoriesTest {
  private static final String NEAR = "cache-1";
  private static final String FAR = "cache-2";
  private static final Key ADA = Key.of("{group}ada");
  private static final Key SECRET = Key.of("{secret}shared");
  private static final List<Key> BOTH = List.of(ADA, SECRET);

  /** Far too short for a lease to end, or for a read to time out. */
  private static final Duration SOON = ofMillis(500);

  private final SimWorld world = new SimWorld(1);
  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private SimCluster cluster;
  private AdminClient admin;
  private RangefenceClient writer;
  private RangefenceClient reader;

  @BeforeEach
  void giveTheKeysTwoOwners() {
    Simulate.silenceLogs();
    cluster = new SimCluster(world, disk.getPath("/raft"), new Tally());
    world.runFor(ofSeconds(15));
    SimProcess operator = world.process("operator", Role.CLIENT);
    admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
    world.await(admin.setSharder(false));
    world.await(admin.split(Math.max(ADA.position(), SECRET.position())));
    world.await(admin.move(ADA.position(), NEAR));
    world.await(admin.move(SECRET.position(), FAR));
    writer = client("writer", Copies.NONE);
    reader = client("reader", Copies.NONE);
    put(ADA, "member");
    put(SECRET, "private");
    world.runFor(ofSeconds(1));
    world.await(reader.getAllAsync(BOTH));
    world.runFor(ofSeconds(2));
  }

  @AfterEach
  void end() throws IOException {
    cluster.close();
    disk.close();
  }

  private RangefenceClient client(String name, Copies copies) {
    SimProcess process = cluster.newProcess(name, Role.CLIENT);
    RangefenceClient client =
        RangefenceClient.builder(List.of(SimWorld.addressOf(NEAR)))
            .loop(process.loop())
            .network(process)
            .copies(copies)
            .build();
    world.await(client.ready());
    return client;
  }

  private void put(Key key, String value) {
    world.await(writer.putAsync(key, Bytes.utf8(value)));
  }

  /** Starts a read, and lets only the near server hear of it until both writes are done. */
  private <T> T race(Supplier<CompletableFuture<T>> read) {
    world.wires().hold("reader", FAR);
    CompletableFuture<T> result = read.get();
    world.runFor(ofMillis(2));
    put(ADA, "removed");
    put(SECRET, "shared");
    assertThat(result).isNotDone();
    world.wires().heal();
    return soon(result);
  }

  private <T> T soon(CompletableFuture<T> result) {
    world.runUntil(result::isDone, SOON);
    return result.join();
  }

  private static String text(Versioned answer) {
    return answer.found() ? answer.value().toUtf8() : "absent";
  }

  private static List<String> texts(List<Versioned> answers) {
    return answers.stream().map(SnapshotStoriesTest::text).toList();
  }

  @Test
  void quietKeysTakeOneRoundEvenIfNobodyHasReadThem() {
    long before = reader.stats().secondRounds();
    List<Key> keys = List.of(ADA, SECRET, Key.of("{group}cold"), Key.of("{secret}cold"));

    assertThat(texts(soon(reader.getAllAsync(keys))))
        .containsExactly("member", "private", "absent", "absent");
    assertThat(reader.stats().secondRounds()).isEqualTo(before);
  }

  @Test
  void anAnswerThatIsTooYoungHasTheOtherConfirmed() {
    long before = reader.stats().secondRounds();

    assertThat(texts(race(() -> reader.getAllAsync(BOTH)))).containsExactly("removed", "shared");
    assertThat(reader.stats().secondRounds()).isEqualTo(before + 1);
  }

  @Test
  void aLeasedCopyThatIsRecalledDuringTheReadIsNotUsed() {
    reader = client("reader", Copies.BOTH);
    world.await(reader.getAsync(SECRET));
    for (int i = 0; i < 3; i++) {
      world.await(reader.getAsync(ADA));
    }
    assertThat(reader.stats().local()).isEqualTo(1);

    assertThat(texts(race(() -> reader.getAllAsync(BOTH)))).containsExactly("removed", "shared");
    assertThat(reader.stats().local()).isEqualTo(2);
  }

  @Test
  void aClientThatWasSuspendedDoesNotTrustItsClock() {
    world.wires().hold("reader", FAR);
    CompletableFuture<List<Versioned>> read = reader.getAllAsync(BOTH);
    world.runFor(ofMillis(2));
    cluster.process("reader").suspend();
    put(ADA, "removed");
    put(SECRET, "shared");
    world.runFor(ofSeconds(1)); // Now the secret's age is more than the read seems to have taken.
    world.wires().heal();
    cluster.process("reader").resume();

    assertThat(texts(soon(read))).containsExactly("removed", "shared");
  }

  @Test
  void aStepThatWasAnsweredBeforeASuspensionIsConfirmedThoughTheStepBesideItNoticedFirst() {
    world.wires().hold("reader", FAR);
    CompletableFuture<List<Versioned>> read =
        reader.snapshotAsync(view ->
            view.getAllAsync(List.of(SECRET, Key.of("{group}cold")))
                .thenCombine(
                    view.getAllAsync(List.of(ADA)),
                    (first, second) -> List.of(second.getFirst(), first.getFirst())));
    world.runFor(ofMillis(2));
    cluster.process("reader").suspend();
    put(ADA, "removed");
    put(SECRET, "shared");
    world.runFor(ofSeconds(1));
    world.wires().heal();
    cluster.process("reader").resume();

    assertThat(texts(soon(read))).containsExactly("removed", "shared");
  }

  @Test
  void aMoveBetweenTwoAnswersHidesNoWrite() {
    world.wires().hold("reader", FAR);
    CompletableFuture<List<Versioned>> read = reader.getAllAsync(BOTH);
    world.runFor(ofMillis(2));
    world.wires().hold("reader", "*");
    put(ADA, "removed");
    put(SECRET, "shared");
    world.await(admin.move(SECRET.position(), NEAR));
    world.await(admin.move(ADA.position(), FAR));
    world.wires().heal();

    assertThat(texts(soon(read))).containsExactly("removed", "shared");
  }

  @Test
  void aWriteOutwaitsAWarranty() {
    raceUnderAWarranty(false);
  }

  @Test
  void aMoveOutwaitsAWarranty() {
    raceUnderAWarranty(true);
  }

  void raceUnderAWarranty(boolean moves) {
    meetAYoungAnswerSlowly();

    List<String> seen =
        readWhile(() ->
            (moves ? admin.move(ADA.position(), FAR) : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> writer.putAsync(ADA, Bytes.utf8("removed")))
                .thenCompose(_ -> writer.putAsync(SECRET, Bytes.utf8("shared"))));

    assertThat(seen).as("a torn read").isNotEqualTo(List.of("member", "shared"));
  }

  @Test
  void aWarrantySparesTheSecondRound() {
    meetAYoungAnswerSlowly();
    long before = reader.stats().secondRounds();

    assertThat(readWhile(() -> writer.putAsync(SECRET, Bytes.utf8("hidden"))))
        .containsExactly("member", "hidden");
    assertThat(reader.stats().secondRounds()).isEqualTo(before);
  }

  /** The reader then asks for warranties (S8), and so many others do that it gets them. */
  private void meetAYoungAnswerSlowly() {
    readWhile(() -> writer.putAsync(SECRET, Bytes.utf8("private")));
    SimProcess others = cluster.newProcess("others", Role.CLIENT);
    AskBatch asks = new AskBatch(1).add(Key.of("{group}other"), 0, false);
    others.run(() -> {
      Link<CacheMessage> link =
          others.connect(
              SimWorld.addressOf(NEAR), CacheMessage.PROTOCOL, others.loop(), (_, _) -> {});
      for (int call = 1; call <= 300; call++) {
        link.send(call, new Request.Read(0, false, false, false, asks, 1000, 1));
      }
    });
    world.runFor(ofMillis(20));
  }

  /** A read that the far server hears of only after 40 ms, in which the changes begin. */
  private List<String> readWhile(Supplier<CompletableFuture<?>> changes) {
    world.wires().hold("reader", FAR);
    CompletableFuture<List<Versioned>> read = reader.getAllAsync(BOTH);
    world.runFor(ofMillis(2));
    world.wires().hold("reader", "*");
    CompletableFuture<?> changed = changes.get();
    world.runFor(ofMillis(38));
    world.wires().heal();
    soon(changed);
    return texts(soon(read));
  }

  private static class Listener implements ValueReader {
    final List<String> heard = new ArrayList<>();

    @Override
    public void found(int index, Version version, ByteBuffer value) {
      heard.add(index + " " + UTF_8.decode(value));
    }

    @Override
    public void missing(int index) {
      heard.add(index + " absent");
    }
  }

  private static final class EagerListener extends Listener implements ProvisionalReader {
    @Override
    public void withdrawn(int index) {
      heard.add(index + " withdrawn");
    }
  }

  @Test
  void aReaderInPlaceSeesOnlyFinalValues() {
    Listener listener = new Listener();

    assertThat(race(() -> reader.readInPlace(BOTH, listener))).isEqualTo(2);
    assertThat(listener.heard).containsExactly("0 removed", "1 shared");
  }

  @Test
  void aProvisionalReaderIsToldOfAWithdrawal() {
    Listener listener = new EagerListener();

    assertThat(race(() -> reader.readInPlace(BOTH, listener))).isEqualTo(2);
    assertThat(listener.heard).containsExactly("0 member", "1 shared", "0 withdrawn", "0 removed");
  }

  @Test
  void aReadInStepsIsRunAgainEvenIfItSwallowsTheFailureAndNoRunSeesTwoInstants() {
    List<String> runs = new ArrayList<>();

    String result =
        race(() ->
            reader.snapshotAsync(view ->
                view.getAsync(ADA)
                    .thenCompose(ada ->
                        view.getAsync(SECRET)
                            .handle((secret, failure) ->
                                text(ada) + ", " + (failure == null ? text(secret) : "failed")))
                    .whenComplete((seen, _) -> runs.add(seen))));

    assertThat(runs).containsExactly("member, failed", "removed, shared");
    assertThat(result).isEqualTo("removed, shared");
    assertThat(reader.stats().reruns()).isEqualTo(1);
  }

  @Test
  void aLaterStepThatIsYoungDoesNotRerunTheFunctionIfTheEarlierKeyStands() {
    CompletableFuture<Void> between = new CompletableFuture<>();
    CompletableFuture<Versioned> read =
        reader.snapshotAsync(view ->
            view.getAsync(ADA).thenCompose(_ -> between).thenCompose(_ -> view.getAsync(SECRET)));
    world.runFor(ofMillis(2));
    put(SECRET, "shared");
    between.complete(null);

    assertThat(text(soon(read))).isEqualTo("shared");
    assertThat(reader.stats().reruns()).isZero();
  }

  @Test
  void aFunctionsOwnFailureComesOutAndItsViewEndsWithIt() {
    List<Snapshot> leaked = new ArrayList<>();
    CompletableFuture<Object> read =
        reader.snapshotAsync(view -> {
          leaked.add(view);
          throw new ArithmeticException("mine");
        });

    assertThatThrownBy(read::join).hasCauseInstanceOf(ArithmeticException.class);
    assertThatThrownBy(() -> leaked.getFirst().getAsync(ADA))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aColdWalkTakesOneRoundTripForEachLevelWhateverTravelsBesideIt() {
    int levels = 4;
    for (int member = 2; member < 1 << levels; member++) {
      put(Key.of("{" + member / 2 + "}/in/" + member), "");
    }
    world.runFor(ofSeconds(1));
    world.await(
        reader.getAllAsync(IntStream.range(0, 99).mapToObj(i -> Key.of("{" + i + "}")).toList()));

    CompletableFuture<Integer> groups =
        reader.snapshotAsync(view -> {
          CompletableFuture<?> beside = CompletableFuture.completedFuture(null);
          for (Key key : List.of(ADA, SECRET, Key.of("{group}none"), Key.of("{secret}none"))) {
            beside = beside.thenCompose(_ -> view.getAsync(key));
          }
          return countAbove(view, List.of("1")).thenCombine(beside, (count, _) -> count);
        });
    int roundTrips = 0;
    world.wires().hold("*", "reader");
    for (; !groups.isDone(); roundTrips++) {
      world.runFor(ofMillis(10));
      world.wires().hold("reader", "*");
      world.wires().release("*", "reader");
      world.runFor(ofMillis(2));
      world.wires().hold("*", "reader");
      world.wires().release("reader", "*");
    }

    assertThat(groups).isCompletedWithValue((1 << levels) - 2);
    assertThat(roundTrips).isEqualTo(levels);
  }

  private static CompletableFuture<Integer> countAbove(Snapshot view, List<String> members) {
    return view.listAllAsync(
            members.stream().map(it -> ListCursor.of(Prefix.of("{" + it + "}/in/"))).toList())
        .thenApply(pages -> pages.stream().flatMap(page -> page.names().stream()).toList())
        .thenCompose(above ->
            above.isEmpty()
                ? CompletableFuture.completedFuture(0)
                : countAbove(view, above).thenApply(count -> count + above.size()));
  }

  @Test
  void aRunMayReadOnlySoManyKeys() {
    CompletableFuture<List<Versioned>> read =
        reader.snapshotAsync(view -> {
          for (int from = 0; from < Snapshot.MAX_KEYS; from += 1024) {
            view.getAllAsync(
                IntStream.range(from, from + 1024).mapToObj(i -> Key.of("k" + i)).toList());
          }
          return view.getAllAsync(BOTH);
        });

    assertThatThrownBy(read::join).hasMessageContaining("the limit is 131072");
  }

  /** Writes each key 400 times a second, with a new value each time, and collects the writes. */
  private List<CompletableFuture<Version>> writeHot() {
    return writeHot(BOTH);
  }

  private List<CompletableFuture<Version>> writeHot(List<Key> keys) {
    List<CompletableFuture<Version>> writes = new ArrayList<>();
    cluster
        .process("writer")
        .loop()
        .every(
            Duration.ofNanos(2_500_000),
            () ->
                keys.forEach(
                    key -> writes.add(writer.putAsync(key, Bytes.utf8("n" + writes.size())))));
    world.wires().delay("reader", "*", ofMillis(20));
    world.wires().delay("*", "reader", ofMillis(20));
    world.runFor(ofMillis(100));
    return writes;
  }

  private void assertAllCommitSoon(List<CompletableFuture<Version>> writes) {
    soon(CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new)));
  }

  @Test
  void twoHotKeysAreReadAgainAndAgainAndTheirWritesGoOn() {
    List<CompletableFuture<Version>> writes = writeHot();
    for (int i = 0; i < 50; i++) {
      List<CompletableFuture<List<Versioned>>> reads = new ArrayList<>();
      for (int overlapping = 0; overlapping < 5; overlapping++) {
        reads.add(reader.getAllAsync(BOTH));
        world.runFor(ofMillis(10));
      }
      reads.forEach(this::soon);
    }
    assertAllCommitSoon(writes);
  }

  private List<Request.Pause> watchPauses() {
    List<Request.Pause> pauses = new ArrayList<>();
    world
        .wires()
        .onNext(message -> message instanceof Request.Pause pause && !pauses.add(pause), () -> {});
    return pauses;
  }

  @Test
  void slowReadsPauseNothingForOneHotKeyAndAnotherThatChangesOnce() {
    List<Request.Pause> pauses = watchPauses();
    writeHot(List.of(ADA));
    world.wires().delay("*", "reader", ofMillis(800));

    for (int i = 0; i < 20; i++) {
      CompletableFuture<?> read = reader.getAllAsync(BOTH);
      CompletableFuture<?> steps =
          reader.snapshotAsync(view -> view.getAsync(ADA).thenCompose(_ -> view.getAsync(SECRET)));
      world.runFor(ofMillis(300));
      put(SECRET, "changed " + i);
      world.await(CompletableFuture.allOf(read, steps));
      world.runFor(ofSeconds(1));
    }

    assertThat(pauses).isEmpty();
  }

  @Test
  void aSlowReadOfManyKeysThatWereJustWrittenPausesThemInItsSecondRound() {
    List<Key> keys = IntStream.range(0, 12).mapToObj(i -> Key.of("{group}" + i)).toList();
    List<Key> all = Stream.concat(keys.stream(), Stream.of(SECRET)).toList();
    world.wires().delay("*", "reader", ofMillis(800));
    for (int i = 0; i < 10; i++) {
      world.await(reader.getAllAsync(all)); // Until the reader expects slow answers.
    }
    world.wires().endDelays();
    List<Request.Pause> pauses = watchPauses();

    world.wires().hold("reader", "*");
    CompletableFuture<?> read = reader.getAllAsync(all);
    all.forEach(key -> put(key, "new"));
    world.runFor(ofMillis(450));
    world.wires().heal();
    soon(read);

    assertThat(pauses).isNotEmpty();
  }

  @Test
  void ofTwoKeysThatKeepChangingAReadPausesTheOneWithFewerWrites() {
    List<Request.Pause> pauses = watchPauses();
    writeHot(List.of(ADA));
    cluster
        .process("writer")
        .loop()
        .every(ofMillis(15), () -> writer.putAsync(SECRET, Bytes.EMPTY));

    for (int i = 0; i < 200; i++) {
      soon(reader.getAllAsync(BOTH));
    }

    long[] paused = pauses.stream().flatMapToLong(it -> Arrays.stream(it.positions())).toArray();
    long ofHot = Arrays.stream(paused).filter(position -> position == ADA.position()).count();
    assertThat(4 * ofHot).isLessThan(paused.length);
  }

  @Test
  void aReadPausesItsHotKeysBeforeItsQuietOnes() {
    List<Request.Pause> pauses = watchPauses();
    writeHot();

    while (pauses.isEmpty()) {
      CompletableFuture<?> read = reader.getAllAsync(List.of(Key.of("quiet"), ADA, SECRET));
      world.runUntil(() -> read.isDone() || !pauses.isEmpty(), SOON);
    }

    assertThat(pauses.stream().flatMapToLong(pause -> Arrays.stream(pause.positions())))
        .isSubsetOf(ADA.position(), SECRET.position());
  }

  @Test
  void aLargeReadEndsThoughEachRoundMeetsAnotherKeysFirstWrite() {
    List<Key> keys = IntStream.range(0, 1000).mapToObj(i -> Key.of("many" + i)).toList();
    keys.forEach(key -> writer.putAsync(key, Bytes.utf8("old")));
    world.runFor(ofSeconds(5));
    world.wires().delay("reader", "*", ofMillis(20));
    world.wires().delay("*", "reader", ofMillis(20));
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      world.after(500_000L * i, () -> writer.putAsync(key, Bytes.utf8("new")));
    }
    world.runFor(ofMillis(30));

    CompletableFuture<List<Versioned>> read = reader.getAllAsync(keys);
    world.runFor(ofMillis(350));

    assertThat(read).isCompleted();
  }

  @Test
  void twoHotKeysAreReadThoughTheirOwnerIsOutOfTheReadersReach() {
    world.await(admin.move(ADA.position(), FAR));
    world.wires().hold("reader", FAR);
    world.await(reader.getAllAsync(BOTH));
    List<CompletableFuture<Version>> writes = writeHot();
    for (int i = 0; i < 10; i++) {
      soon(reader.getAllAsync(BOTH));
    }
    assertThat(world.await(admin.locate(ADA.position())).owner()).isEqualTo(FAR);
    assertAllCommitSoon(writes);
  }

  @Test
  void aReadInStepsEndsThoughEachStepDependsOnAHotValue() {
    List<CompletableFuture<Version>> writes = writeHot();
    for (int i = 0; i < 20; i++) {
      CompletableFuture<Versioned> read =
          reader.snapshotAsync(view ->
              view.getAsync(ADA)
                  .thenCompose(
                      first -> view.getAllAsync(List.of(Key.of("{secret}" + text(first)), SECRET)))
                  .thenCompose(next -> view.getAsync(Key.of("{group}" + text(next.get(1))))));
      assertThat(world.await(read)).isEqualTo(Versioned.ABSENT);
    }
    assertAllCommitSoon(writes);
  }

  @Test
  void absentKeysAndPagesOfADeadOwnerAreASnapshotLongBeforeItsLeaseEnds() {
    cluster.kill(FAR);
    List<Key> keys = List.of(ADA, SECRET, Key.of("{secret}one"), Key.of("{secret}two"));

    assertThat(texts(soon(reader.getAllAsync(keys))))
        .containsExactly("member", "private", "absent", "absent");
    CompletableFuture<List<Key>> listed =
        reader.snapshotAsync(view ->
            view.listAsync(Prefix.of("{secret}none"))
                .thenCompose(_ -> view.listAsync(Prefix.of("{secret}s")))
                .thenApply(Listing::keys));
    assertThat(soon(listed)).containsExactly(SECRET);
    assertThat(reader.stats().throughBackup()).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "a tag with so many deleted keys has no stamp, so two of its pages wait for an owner",
      withExceptions = AssertionError.class)
  void aDeadOwnersPagesOfATagWithManyDeletedKeysAreASnapshotLongBeforeItsLeaseEnds() {
    for (int first = 0; first <= StampedPage.MAX_TOMBSTONES; first += 1024) {
      Batch batch = new Batch();
      IntStream.range(first, first + 1024).forEach(i -> batch.delete(Key.of("{secret}old" + i)));
      world.await(writer.write(batch));
    }
    cluster.kill(FAR);

    CompletableFuture<List<Key>> listed =
        reader.snapshotAsync(view ->
            view.listAsync(Prefix.of("{secret}none"))
                .thenCompose(_ -> view.listAsync(Prefix.of("{secret}s")))
                .thenApply(Listing::keys));
    world.runFor(SOON);

    assertThat(listed).isCompletedWithValue(List.of(SECRET));
  }
}
