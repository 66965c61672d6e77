package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.admission.Report;
import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.raft.disk.FileCheck;
import dev.rangefence.raft.snapshot.SnapshotMessage;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Execution(ExecutionMode.CONCURRENT)
class SnapshotTest {
  private static final RaftSettings OFTEN = RaftSettings.defaults().withSnapshotLogBytes(100_000);

  /** For a story that needs one term throughout, which a stall of a second would end. */
  private static final RaftSettings ONE_TERM =
      new RaftSettings(
          Duration.ofSeconds(6),
          TestGroup.PATIENCE,
          OFTEN.snapshotLogBytes(),
          OFTEN.replayBytes(),
          OFTEN.scrubPause(),
          OFTEN.reserveBytes());

  /** More entries than a newcomer may lack when it gets its vote. */
  private static final int BEYOND_THE_MARGIN = 300;

  @TempDir Path root;

  /** Keeps its lines in a file, and has some large files that its snapshots link to. */
  private static final class DurableDiary extends Diary {
    private static final int TABLES = 4;
    private static final int TABLE_BYTES = SnapshotMessage.CHUNK_BYTES + 1000;

    private final List<String> restoredFrom = new CopyOnWriteArrayList<>();
    private Path home;
    private long index;

    /** Whether it stands for a release that summed whatever the disk held. */
    volatile boolean trusting;

    /** From then on it checks as it opens. Otherwise only the next scrub would find it again. */
    volatile boolean foundRot;

    @Override
    public void open(Path folder) throws IOException {
      super.open(folder);
      home = folder;
      index = 0;
      if (Files.exists(home.resolve("state"))) {
        load(home);
      }
      for (int i = 0; i < TABLES; i++) {
        if (!Files.exists(home.resolve("table" + i))) {
          Files.write(home.resolve("table" + i), table(i));
        }
      }
      if (foundRot) {
        fileCheck().verify("table2", home.resolve("table2"));
      }
    }

    @Override
    public long appliedIndex() {
      return index;
    }

    @Override
    public List<Integer> apply(List<Entry<Line>> entries) throws IOException {
      List<Integer> numbers = super.apply(entries);
      index = entries.getLast().index();
      Files.write(home.resolve("state"), state());
      return numbers;
    }

    @Override
    public SnapshotWriter snapshot() {
      List<String> state = state();
      return folder -> {
        Files.write(folder.resolve("state"), state);
        Files.writeString(folder.resolve("written-by"), home.toString());
        for (int i = 0; i < TABLES; i++) {
          Files.createLink(folder.resolve("table" + i), home.resolve("table" + i));
        }
      };
    }

    @Override
    public void restore(Path folder) throws IOException {
      for (int i = 0; i < TABLES; i++) {
        assertThat(folder.resolve("table" + i)).hasBinaryContent(table(i));
      }
      load(folder);
      Files.write(home.resolve("state"), state());
      restoredFrom.add(Files.readString(folder.resolve("written-by")));
      restores.incrementAndGet();
    }

    @Override
    public FileCheck fileCheck() {
      return (name, file) -> {
        if (!trusting
            && name.equals("table2")
            && !Arrays.equals(Files.readAllBytes(file), table(2))) {
          foundRot = true;
          throw new DamagedException(file, "it has rotted");
        }
      };
    }

    private void load(Path folder) throws IOException {
      List<String> state = Files.readAllLines(folder.resolve("state"));
      index = Long.parseLong(state.getFirst());
      lines.clear();
      lines.addAll(state.subList(1, state.size()));
    }

    private List<String> state() {
      return Stream.concat(Stream.of(Long.toString(index)), lines.stream()).toList();
    }

    private static byte[] table(int number) {
      byte[] bytes = new byte[TABLE_BYTES];
      new Random(number).nextBytes(bytes);
      return bytes;
    }
  }

  @Test
  void aReplicaThatCaughtUpBySnapshotLeadsAndPassesItOn() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, Diary::new)) {
      TestNode late = group.others(group.leader()).getFirst();
      late.kill();
      outrunTheLog(group);
      late.start();
      group.awaitAgreement();
      assertThat(late.diary.restores).hasPositiveValue();

      group.await(
          "the handover", () -> group.leader().on(it -> it.transferLeadership(late.name)).join());
      group.await("it to lead", late.replica::leading);
      assertThat(late.diary.linesWhenLeadBegan).containsSubsequence(group.acknowledged);

      TestNode wiped = group.others(late).getFirst();
      wiped.wipe();
      wiped.start();
      group.write(5, 100);
      group.awaitAgreement();
    }
  }

  @Test
  void aDurableMachineRestartsFromItsOwnFilesAndAppliesNothingTwice() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, DurableDiary::new)) {
      outrunTheLog(group);
      group.write(3, 10);
      group.awaitAgreement();
      group.nodes.forEach(TestNode::kill);
      TestNode bereft = group.nodes.getFirst();
      Folders.delete(bereft.file("data/machine"));
      for (TestNode node : group.nodes) {
        node.start();
      }
      group.write(3, 10);
      group.awaitAgreement();

      assertThat(bereft.diary.restores).hasPositiveValue();
      assertThat(group.others(bereft)).allSatisfy(it -> assertThat(it.diary.restores).hasValue(0));
    }
  }

  @Test
  void anInterruptedCopyCarriesOnFromTheFilesThatItHas() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, DurableDiary::new)) {
      TestNode late = group.others(group.leader()).getFirst();
      late.wipe();
      outrunTheLog(group);
      AtomicInteger blocked = new AtomicInteger();
      group.losing =
          (caller, message) ->
              message instanceof SnapshotMessage.GetChunk wanted
                  && wanted.part() >= 3
                  && blocked.incrementAndGet() > 0;
      late.start();
      group.await("the copy to get stuck", () -> blocked.get() > 0);
      late.kill();

      AtomicInteger fetchedAgain = new AtomicInteger();
      group.losing =
          (caller, message) ->
              message instanceof SnapshotMessage.GetChunk wanted
                  && List.of(1, 2).contains(wanted.part())
                  && fetchedAgain.incrementAndGet() < 0;
      late.start();
      group.awaitAgreement();
      assertThat(fetchedAgain).hasValue(0);
    }
  }

  @Test
  void aCopyGoesOnFromTheSamePeerAfterAChangeOfLeader() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, DurableDiary::new)) {
      TestNode late = group.others(group.holdTheLead()).getFirst();
      TestNode first = stickInACopy(group, late);
      TestNode heir =
          group.others(first).stream().filter(it -> !it.equals(late)).findAny().orElseThrow();
      group.await("the handover", () -> first.on(it -> it.transferLeadership(heir.name)).join());
      group.write(3, 10);

      group.losing = (_, _) -> false;
      group.awaitAgreement();

      assertThat(((DurableDiary) late.diary).restoredFrom)
          .startsWith(first.file("data/machine").toString());
    }
  }

  @Test
  void aNewcomerThatBorrowedAnOlderSnapshotGetsNoVoteWhileItIsBehind() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, ONE_TERM, DurableDiary::new)) {
      group.write(BEYOND_THE_MARGIN, 0);
      outrunTheLog(group);
      TestNode first = group.leader();
      TestNode leaving = group.others(first).getFirst();
      TestNode heir = group.others(first).getLast();
      TestNode newcomer = group.newNode();
      AtomicBoolean stuck = new AtomicBoolean(true);
      AtomicInteger chunks = new AtomicInteger();
      AtomicInteger laterSteps = new AtomicInteger();
      BooleanSupplier afterTheCopy =
          () -> newcomer.diary.restores.get() > 0 && laterSteps.incrementAndGet() > 0;
      newcomer.open(group.founders());
      group.losing =
          (_, message) ->
              switch (message) {
                case SnapshotMessage.GetChunk wanted ->
                    afterTheCopy.getAsBoolean()
                        || (stuck.get() && wanted.part() >= 3 && chunks.incrementAndGet() > 0);
                case RaftMessage.Call call when call.to().equals(newcomer.name) ->
                    isLargeAppend(call) && afterTheCopy.getAsBoolean();
                case RaftMessage.Call call when call.to().equals(first.name) ->
                    isLargeAppend(call)
                        || call.request().message() instanceof InstallSnapshotRequest;
                default -> false;
              };
      first.on(it -> it.swap(leaving.name, newcomer.member));
      group.await("the copy to get stuck", () -> chunks.get() > 0);
      assertThat(first.replica.voterNames()).doesNotContain(newcomer.name);
      group.cutOff.add(first.name);
      group.await(
          "the handover", () -> group.leader().on(it -> it.transferLeadership(heir.name)).join());
      group.cutOff.clear();
      group.write(1, 0);
      group.await("the lender", () -> first.diary.lines.containsAll(group.acknowledged));
      group.write(1, 20_000);
      group.write(BEYOND_THE_MARGIN, 0);
      long end = heir.replica.point().index();
      while (lastSnapshot(heir) < end) {
        group.write(5, 20_000);
      }

      stuck.set(false);
      group.await(
          "the step after the borrowed copy",
          () -> {
            heir.on(it -> it.swap(leaving.name, newcomer.member));
            return laterSteps.get() > 0;
          });
      group.write(3, 0);

      assertThat(((DurableDiary) newcomer.diary).restoredFrom)
          .containsExactly(first.file("data/machine").toString());
      assertThat(heir.replica.voterNames()).doesNotContain(newcomer.name);
    }
  }

  private static boolean isLargeAppend(RaftMessage.Call call) {
    return call.request().message() instanceof AppendEntriesRequest append
        && append.getData().size() > 10_000;
  }

  @Test
  void aCopyWhosePeerHasDiedIsMadeFromTheNewLeader() throws IOException {
    try (TestGroup group = new TestGroup(root, 5, OFTEN, DurableDiary::new)) {
      TestNode late = group.others(group.holdTheLead()).getFirst();
      stickInACopy(group, late).kill();
      group.write(3, 10);

      group.losing = (_, _) -> false;

      group.awaitAgreement();
    }
  }

  /**
   * Leaves {@code late} with some of the leader's files, and deaf to appends, so that no other
   * leader makes it an offer yet. Returns the leader.
   */
  private static TestNode stickInACopy(TestGroup group, TestNode late) throws IOException {
    late.wipe();
    outrunTheLog(group);
    AtomicInteger blocked = new AtomicInteger();
    group.losing =
        (_, message) ->
            switch (message) {
              case SnapshotMessage.GetChunk wanted ->
                  wanted.part() >= 3 && blocked.incrementAndGet() > 0;
              case RaftMessage.Call call ->
                  blocked.get() > 0
                      && call.to().equals(late.name)
                      && call.request().message() instanceof AppendEntriesRequest;
              default -> false;
            };
    late.start();
    group.await("the copy to get stuck", () -> blocked.get() > 0);
    TestNode leader = group.leader();
    group.freeTheLead();
    return leader;
  }

  @Test
  void aLeaderWhoseSnapshotHasRottedDoesNotPassItOn() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, DurableDiary::new)) {
      TestNode rotten = group.holdTheLead();
      TestNode late = group.others(rotten).getFirst();
      late.kill();
      outrunTheLog(group);
      Path table = rotten.file("data/machine/table2");
      Files.write(table, new byte[] {1, 2, 3}, StandardOpenOption.WRITE);

      late.start();
      group.await("the leader to find out", () -> hasStopped(rotten));
      group.freeTheLead();
      group.write(5, 100);
      group.awaitAgreement();
      assertThat(table).hasBinaryContent(DurableDiary.table(2));
    }
  }

  @Test
  void rotFromBeforeAFileEntersASnapshotIsFoundAndMadeGood() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, DurableDiary::new)) {
      TestNode rotten = group.leader();
      Path table = rot(rotten);
      group.write(20, 20_000);

      group.await(
          "the leader to find out",
          () -> ((DurableDiary) rotten.diary).foundRot && !rotten.replica.leading());
      group.write(5, 100);
      group.awaitAgreement();
      assertThat(table).hasBinaryContent(DurableDiary.table(2));
    }
  }

  @Test
  void rotThatAnEarlierReleaseSummedIsNotPassedOn() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, DurableDiary::new)) {
      TestNode rotten = group.holdTheLead();
      TestNode late = group.others(rotten).getFirst();
      ((DurableDiary) rotten.diary).trusting = true;
      Path table = rot(rotten);
      late.wipe();
      outrunTheLog(group);
      ((DurableDiary) rotten.diary).trusting = false;
      late.start();

      group.await("the leader to find out", () -> ((DurableDiary) rotten.diary).foundRot);
      group.freeTheLead();
      group.await("a new copy", () -> rotten.diary.restores.get() > 0);
      group.awaitAgreement();
      assertThat(table).hasBinaryContent(DurableDiary.table(2));
    }
  }

  @Test
  @ExpectedToFail(
      value = "replicas that all share damage from an earlier release cannot refill a peer",
      withExceptions = AssertionError.class)
  void aGroupWhoseCopiesShareOldRotRefillsAReplica() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, DurableDiary::new)) {
      TestNode late = group.others(group.leader()).getFirst();
      List<TestNode> rotten = group.others(late);
      for (TestNode node : rotten) {
        ((DurableDiary) node.diary).trusting = true;
        rot(node);
      }
      late.wipe();
      outrunTheLog(group);
      rotten.forEach(node -> ((DurableDiary) node.diary).trusting = false);
      late.start();

      group.await(
          "a verdict",
          () ->
              late.trouble() == null
                  || rotten.stream()
                      .anyMatch(it -> String.valueOf(it.trouble()).contains("rotted")));
      assertThat(late.trouble()).as("the empty replica's trouble").isNull();
    }
  }

  @Test
  void snapshotsThatKeepFailingShowAsTrouble() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, OFTEN, DurableDiary::new)) {
      TestNode node = group.leader();
      Files.delete(node.file("data/machine/table2"));
      group.write(10, 20_000);

      group.await("trouble", () -> node.trouble() != null);
      assertThat(node.trouble()).contains("snapshots fail");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aMachineThatIsAheadOfItsLogSkipsNoEntryOfAnotherHistory(int voters) throws IOException {
    try (TestGroup group =
        new TestGroup(root, voters, RaftSettings.defaults(), DurableDiary::new)) {
      TestNode ahead = group.nodes.getFirst();
      goBackExceptForTheMachineOf(ahead, group);

      group.write(20, 10);
      group.awaitAgreement();
      assertThat(ahead.diary.lines).noneMatch(line -> line.startsWith("given up"));
    }
  }

  /** Every log and the witness go back by ten lines, which only one machine still has. */
  private static void goBackExceptForTheMachineOf(TestNode ahead, TestGroup group)
      throws IOException {
    group.write(3, 10);
    group.awaitAgreement();
    group.nodes.forEach(TestNode::kill);
    List<String> later = new ArrayList<>(Files.readAllLines(ahead.file("data/machine/state")));
    later.set(0, Long.toString(Long.parseLong(later.getFirst()) + 10));
    IntStream.range(0, 10).forEach(i -> later.add("given up " + i));
    Files.write(ahead.file("data/machine/state"), later);
    for (TestNode node : group.nodes) {
      node.start();
    }
  }

  private static boolean hasStopped(TestNode node) {
    return String.valueOf(node.trouble()).contains("stopped by a fault");
  }

  private static Path rot(TestNode node) throws IOException {
    return Files.write(
        node.file("data/machine/table2"), new byte[] {1, 2, 3}, StandardOpenOption.WRITE);
  }

  @Test
  void rotThatNobodyReadsIsFoundAndMadeGood() throws IOException {
    RaftSettings settings = OFTEN.withScrubPause(Duration.ofMillis(200));
    try (TestGroup group = new TestGroup(root, 3, settings, DurableDiary::new)) {
      outrunTheLog(group);
      TestNode rotten = group.others(group.leader()).getFirst();
      Path table = rotten.file("data/machine/table2");
      Files.write(table, new byte[] {1, 2, 3}, StandardOpenOption.WRITE);

      group.await("a new copy", () -> rotten.diary.restores.get() > 0);
      group.awaitAgreement();
      assertThat(table).hasBinaryContent(DurableDiary.table(2));
    }
  }

  @Test
  void snapshotsBetweenCutsLeaveTheLogToAPeerThatLags() throws IOException {
    RaftSettings settings = RaftSettings.defaults().withReplayBytes(100_000);
    try (TestGroup group = new TestGroup(root, 3, settings, DurableDiary::new)) {
      TestNode late = group.others(group.leader()).getFirst();
      late.kill();
      for (int i = 0; i < 4; i++) {
        takeASnapshotEach(group);
      }
      late.start();
      group.awaitAgreement();
      assertThat(late.diary.restores).hasValue(0);

      group.nodes.forEach(TestNode::kill);
      for (TestNode node : group.nodes) {
        Folders.delete(node.file("data/machine"));
        node.start();
      }
      group.write(3, 10);
      group.awaitAgreement();
    }
  }

  @Test
  void aPeerThatIsCatchingUpIsKeptTheLogThatItLacksByTheNextLeaderToo() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, DurableDiary::new)) {
      TestNode late = group.others(group.leader()).getFirst();
      outrunTheLog(group);
      group.awaitAgreement();
      int copies = late.diary.restores.get();
      AtomicInteger reports = new AtomicInteger();
      group.losing =
          (_, message) ->
              message instanceof RaftMessage.Call call
                  ? call.to().equals(late.name)
                      && call.request().message() instanceof AppendEntriesRequest append
                      && append.getEntriesCount() > 0
                  : message instanceof RaftMessage.Reported(Report report)
                      && report.from().name().equals(late.name)
                      && reports.incrementAndGet() < 0;

      // Five times the usual distance between cuts, in steps too short to hold two of them.
      for (int step = 0; step < 8; step++) {
        group.write(7, 20_000);
        int heard = reports.get();
        group.await("word from the peer", () -> reports.get() >= heard + 4);
      }
      TestNode heir =
          group.others(group.leader()).stream()
              .filter(it -> !it.equals(late))
              .findFirst()
              .orElseThrow();
      group.await(
          "the handover", () -> group.leader().on(it -> it.transferLeadership(heir.name)).join());
      group.losing = (_, _) -> false;

      group.awaitAgreement();
      assertThat(late.diary.restores).hasValue(copies);
    }
  }

  @Test
  void aReplicaWithNoRoomForTwoCopiesGivesUpItsOldOne() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, DurableDiary::new)) {
      outrunTheLog(group);
      TestNode late = group.others(group.leader()).getFirst();
      late.kill();
      outrunTheLog(group);
      // A new copy wants an eighth to spare, and how much log the kill left is a matter of chance.
      Path old = Files.write(late.file("data/machine/old"), new byte[DurableDiary.TABLE_BYTES]);
      late.freeBytes = group.settings.reserveBytes() + 100;
      late.start();

      group.await("the old copy to go", () -> !Files.exists(old));
      late.freeBytes = Long.MAX_VALUE;
      group.awaitAgreement();
    }
  }

  /** Snapshots are taken in the background, so the writer must not outrun a busy disk. */
  @Test
  void aSmallStateKeepsAShortLog() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(400, 100_000);
      for (TestNode node : group.nodes) {
        File[] log = node.file("data/log").toFile().listFiles();
        assertThat(Stream.of(log).mapToLong(File::length).sum()).isLessThan(30_000_000);
      }
    }
  }

  @Test
  void aLogStopsGrowingWhileItsSnapshotIsLate() throws IOException {
    CompletableFuture<Void> due = new CompletableFuture<>();
    Supplier<Diary> late =
        () ->
            new Diary() {
              @Override
              public SnapshotWriter snapshot() {
                SnapshotWriter writer = super.snapshot();
                return folder -> {
                  due.join();
                  writer.writeTo(folder);
                };
              }
            };
    RaftSettings patient = RaftSettings.defaults().withStallLimit(TestGroup.PATIENCE);
    try (TestGroup group = new TestGroup(root, 1, patient, late)) {
      TestNode node = group.leader();
      try {
        long applied =
            IntStream.range(0, 100)
                .mapToObj(i -> node.submit("offer " + i, 100_000).join())
                .filter(Outcome.Applied.class::isInstance)
                .count();
        assertThat(applied).isLessThan(45);
      } finally {
        due.complete(null);
      }
      group.write(3, 100_000);
      group.awaitAgreement();
    }
  }

  /**
   * Writes until each replica has dropped the log that it has now. For that it needs a snapshot of
   * a later entry. The next one cuts the log there, and the third shows that the cut is done.
   */
  static void outrunTheLog(TestGroup group) {
    long end = group.leader().replica.point().index();
    while (group.others(null).stream().anyMatch(node -> lastSnapshot(node) <= end)) {
      group.write(5, 20_000);
    }
    takeASnapshotEach(group);
    takeASnapshotEach(group);
  }

  private static void takeASnapshotEach(TestGroup group) {
    List<TestNode> running = group.others(null);
    List<Long> before = running.stream().map(SnapshotTest::lastSnapshot).toList();
    for (int i = 0; i < running.size(); i++) {
      while (lastSnapshot(running.get(i)) == before.get(i)) {
        group.write(5, 20_000);
      }
    }
  }

  private static long lastSnapshot(TestNode node) {
    return Stream.of(node.file("data/snapshots").toFile().list())
        .filter(name -> name.matches("\\d+"))
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }
}
