package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G9 on real files. */
@Execution(ExecutionMode.CONCURRENT)
class BadDiskTest {
  @TempDir Path root;

  private interface Mishap {
    void strike(TestNode victim, Path earlierDisk) throws IOException;
  }

  @Test
  void aWipedDiskElectsNobodyWhoLacksWhatItAcknowledged() throws IOException {
    loseTheOnlyOtherCopy((victim, earlierDisk) -> victim.wipe());
  }

  @Test
  void aRolledBackDiskElectsNobodyWhoLacksWhatItAcknowledged() throws IOException {
    loseTheOnlyOtherCopy(TestNode::rollBackTo);
  }

  /**
   * A write is on the leader and the victim only. The leader dies and the victim forgets, so the
   * third replica would win an election without the write. It has not even seen the victim's last
   * boot, so it has no reason of its own for doubt.
   */
  private void loseTheOnlyOtherCopy(Mishap mishap) throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 100);
      group.awaitAgreement();
      TestNode laggard = group.others(group.leader()).getFirst();
      TestNode victim = group.others(group.leader()).getLast();
      TestNode keeper = group.leader();
      group.cutOff.add(laggard.name);
      victim.kill();
      Path earlierDisk = victim.backUp();
      victim.startOnTheSamePort();
      group.write(5, 100);

      keeper.kill();
      mishap.strike(victim, earlierDisk);
      victim.startOnTheSamePort();
      group.cutOff.clear();
      group.assertNobodyLeads();
      assertThat(victim.trouble()).contains("waiting");

      keeper.start();
      group.awaitAgreement();
      keeper.kill();
      group.write(5, 100);
      group.awaitAgreement();
    }
  }

  /** JRaft can acknowledge an entry before it has stored that entry's term. */
  @Test
  void votersThatForgetTheTermOfTheirLastEntriesLoseNone() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 100);
      group.awaitAgreement();
      TestNode former = group.leader();
      List<TestNode> holders = group.others(former);
      byte[] earlierVote = Files.readAllBytes(former.file("data/vote"));
      group.cutOff.add(former.name);
      group.write(5, 100);

      holders.forEach(TestNode::kill);
      for (TestNode holder : holders) {
        assertThat(Files.readAllBytes(holder.file("data/vote"))).isNotEqualTo(earlierVote);
        Files.write(holder.file("data/vote"), earlierVote);
      }
      group.cutOff.clear();
      holders.getFirst().startOnTheSamePort();
      group.write(5, 100);
      holders.getLast().startOnTheSamePort();

      group.awaitAgreement();
    }
  }

  @Test
  void eachDiskIsWipedInTurn() throws IOException {
    RaftSettings settings = RaftSettings.defaults().withSnapshotLogBytes(50_000);
    try (TestGroup group = new TestGroup(root, 3, settings, Diary::new)) {
      for (TestNode node : group.nodes) {
        group.write(20, 10_000);
        node.wipe();
        node.start();
        group.awaitAgreement();
      }
    }
  }

  @Test
  void twoWipedDisksStopTheGroupRatherThanForget() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode laggard = group.others(group.leader()).getFirst();
      group.cutOff.add(laggard.name);
      group.write(5, 100);
      List<TestNode> victims = group.others(laggard);
      for (TestNode victim : victims) {
        victim.wipe();
      }
      group.cutOff.clear();
      for (TestNode victim : victims) {
        victim.start();
      }
      group.assertNobodyLeads();
    }
  }

  @Test
  void deletingEveryLedgerRestartsAGroupFromItsOneSurvivor() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 100);
      TestNode survivor = group.leader();
      List<TestNode> victims = group.others(survivor);
      for (TestNode victim : victims) {
        victim.wipe();
      }
      survivor.kill();
      Files.delete(survivor.file("ledger"));
      for (TestNode node : group.nodes) {
        node.start();
      }
      group.write(5, 100);
      group.awaitAgreement();
    }
  }

  @Test
  void aCopyFromBeforeTheLedgersWereDeletedCatchesUp() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 100);
      group.awaitAgreement();
      group.nodes.forEach(TestNode::kill);
      TestNode copied = group.nodes.getFirst();
      Path copy = copied.backUp();
      for (TestNode node : group.nodes) {
        Files.delete(node.file("ledger"));
      }
      for (TestNode node : group.nodes) {
        node.start();
      }
      group.awaitAgreement();
      copied.rollBackTo(copy);
      copied.start();

      group.await(
          "a verdict",
          () ->
              copied.trouble() == null
                  || String.valueOf(copied.trouble()).contains("move that folder aside"));
      assertThat(copied.trouble()).isNull();
      group.write(5, 100);
      group.awaitAgreement();
      assertThat(copied.file("")).isDirectoryRecursivelyContaining("glob:**/replaced-*/data/vote");
    }
  }

  @Test
  void aGroupThatCrashedBeforeItStoredItsFoundersIsFoundedOnceItIsToldAgain() throws IOException {
    try (TestGroup group = new TestGroup(root, 0, RaftSettings.defaults(), Diary::new)) {
      List<TestNode> nodes = List.of(group.newNode(), group.newNode(), group.newNode());
      nodes.forEach(node -> node.open(List.of()));
      List<Member> founders = nodes.stream().map(node -> node.member).toList();

      group.await(
          "a leader",
          () -> {
            nodes.forEach(node -> node.replica.nameFounders(founders));
            return nodes.stream().anyMatch(node -> node.replica.leading());
          });
      group.write(5, 100);
      group.awaitAgreement();
    }
  }

  @Test
  void aGroupResumesFromCopiesOfAllItsDisks() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.cutOff.add(group.others(group.leader()).getFirst().name);
      group.write(10, 100);
      group.nodes.forEach(TestNode::kill);
      group.cutOff.clear();
      for (TestNode node : group.nodes) {
        node.rollBackTo(node.backUp());
        node.start();
      }
      group.write(5, 100);
      group.awaitAgreement();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ledger", "data/vote", "data/log", "data/snapshots"})
  void garbledFilesAreReplacedFromPeers(String place) throws IOException {
    RaftSettings settings = RaftSettings.defaults().withSnapshotLogBytes(100_000);
    try (TestGroup group = new TestGroup(root, 3, settings, Diary::new)) {
      group.write(25, 10_000);
      group.awaitAgreement();
      TestNode victim = group.leader();
      victim.kill();
      garble(victim.file(place));
      victim.start();
      group.write(5, 100);
      group.awaitAgreement();
    }
  }

  @Test
  void aReplicaWhoseMachineFindsDamageFetchesANewCopy() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 100);
      TestNode victim = group.leader();
      Path rotten = Files.createFile(victim.file("data/machine/rotten"));
      victim.replica.reportDamage(new IOException("a block is corrupt"));

      group.await("the files to go", () -> !Files.exists(rotten));
      group.awaitAgreement();
    }
  }

  @Test
  void aFaultThatAllReplicasShareDeletesNothing() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 100);
      group.awaitAgreement();
      TestNode leader = group.leader();
      for (TestNode node : group.nodes) {
        Files.createFile(node.file("data/machine/precious"));
        node.diary.failing = true;
      }
      leader.submit("poison", 0).join();
      // By its fourth fault, a replica has asked whether it may start afresh.
      group.await("many faults", () -> leader.diary.failures.get() > 3);
      assertThat(group.nodes)
          .allSatisfy(it -> assertThat(it.file("data/machine/precious")).exists());

      group.nodes.forEach(node -> node.diary.failing = false);
      group.awaitAgreement();
    }
  }

  @Test
  void aLeaderWhoseDiskFillsMakesWayAndCatchesUpLater() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode full = group.leader();
      full.freeBytes = 0;
      group.await("a successor", () -> !group.leader().equals(full));
      group.write(5, 10_000);
      assertThat(full.trouble()).isEqualTo("the disk is full");
      assertThat(full.diary.lines).isEmpty();

      full.freeBytes = Long.MAX_VALUE;
      group.awaitAgreement();
    }
  }

  @Test
  void whenAllDisksAreFullWritesAreRefusedAndReadsGoOn() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 10_000);
      group.awaitAgreement();
      group.nodes.forEach(node -> node.freeBytes = 0);
      group.await("notice", () -> group.nodes.stream().allMatch(it -> it.trouble() != null));
      group.leader().kill();

      group.await("a barrier", () -> group.leader().passesBarrier());
      assertThat(group.leader().submit("too much", 0).join())
          .isEqualTo(new Outcome.Refused<>(Outcome.Reason.DISK_FULL));

      group.nodes.forEach(node -> node.freeBytes = Long.MAX_VALUE);
      group.write(5, 10_000);
      group.awaitAgreement();
      assertThat(group.leader().diary.lines).doesNotContain("too much");
    }
  }

  @Test
  void fullDisksTakeWhatNeedsNoRoom() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.nodes.forEach(node -> node.freeBytes = group.settings.reserveBytes() / 4);
      group.await("notice", () -> group.nodes.stream().allMatch(it -> it.trouble() != null));
      Outcome<Integer> refused = new Outcome.Refused<>(Outcome.Reason.DISK_FULL);
      group.await("a refusal", () -> refused.equals(group.leader().submit("put", 0).join()));
      group.await(
          "a delete",
          () -> group.leader().submit("delete", 10_000).join() instanceof Outcome.Applied);
      group.await(
          "every copy",
          () -> group.nodes.stream().allMatch(it -> it.diary.lines.contains("delete")));
    }
  }

  @Test
  void aPutThatWasLoggedAsTheSecondDiskFilledHoldsUpNoDelete() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode leader = group.leader();
      AtomicInteger held = new AtomicInteger();
      group.losing =
          (_, message) ->
              message instanceof RaftMessage.Call call
                  && call.request().message() instanceof AppendEntriesRequest append
                  && append.getData().size() > 5000
                  && held.incrementAndGet() > 0;
      leader.submit("put", 10_000);
      group.await("the put to be sent", () -> held.get() > 0);
      group.others(leader).forEach(node -> node.freeBytes = group.settings.reserveBytes() / 4);
      group.await(
          "notice", () -> group.others(leader).stream().allMatch(it -> it.trouble() != null));
      group.losing = (_, _) -> false;

      group.await(
          "a delete", () -> group.leader().submit("delete", 10).join() instanceof Outcome.Applied);
    }
  }

  @Test
  void aLearnerThatCannotCatchUpCanBeRemoved() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(300, 2000);
      TestNode small = group.newNode();
      small.freeBytes = 0;
      small.open(List.of());
      TestNode leader = group.leader();
      CompletableFuture<Boolean> added = leader.on(it -> it.add(small.member));
      group.await("it to follow", () -> small.replica.leader().isPresent());

      group.await("its removal", () -> group.leader().on(it -> it.remove(small.name)).join());

      assertThat(added.join()).isFalse();
      assertThat(group.leader().replica.membership().learners()).isEmpty();
    }
  }

  @Test
  void oneFullDiskRefusesNothingEvenWhileItLeads() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode full = group.leader();
      full.freeBytes = 0;
      while (full.replica.leading()) {
        assertThat(full.submit("put", 0).join())
            .isNotEqualTo(new Outcome.Refused<>(Outcome.Reason.DISK_FULL));
      }
      group.write(5, 10_000);
    }
  }

  /** RocksDB remembers a write that found no room, and fails once more after there is some. */
  @Test
  void faultsOnAFullDiskDoNotCountAgainstTheFiles() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode full = group.others(group.leader()).getFirst();
      Path precious = Files.createFile(full.file("data/machine/precious"));
      full.freeBytes = group.settings.reserveBytes() - 1;
      full.diary.failing = true;
      group.write(1, 10);
      group.await("many faults", () -> full.diary.failures.get() > 3);

      full.freeBytes = Long.MAX_VALUE;
      int before = full.diary.failures.get();
      group.await("one more", () -> full.diary.failures.get() > before);
      full.diary.failing = false;
      group.awaitAgreement();
      assertThat(precious).exists();
    }
  }

  @Test
  void aFolderOfAnotherNodeIsRefused() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode owner = group.nodes.getFirst();
      TestNode other = group.nodes.getLast();
      owner.kill();
      other.rollBackTo(owner.backUp());

      assertThatThrownBy(other::start)
          .hasMessageContaining("belongs to node node-1, not to node-3");
    }
  }

  @Test
  void aDiskFromAnotherClusterIsKeptOut() throws IOException {
    Path stranger;
    try (TestGroup other = new TestGroup(root.resolve("other"))) {
      other.write(50, 100);
      other.nodes.getFirst().kill();
      stranger = other.nodes.getFirst().backUp();
    }
    try (TestGroup group = new TestGroup(root)) {
      TestNode node = group.nodes.getFirst();
      node.rollBackTo(stranger);
      node.start();
      group.await("the complaint", () -> node.trouble().contains("another cluster"));
      group.write(5, 100);
      assertThat(node.diary.lines).isEmpty();
    }
  }

  private static void garble(Path place) throws IOException {
    try (Stream<Path> paths = Files.walk(place)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        for (int i = 9; i < Math.min(bytes.length, 100_000); i += 4001) {
          bytes[i] ^= 0x55;
        }
        Files.write(file, bytes);
      }
    }
  }
}
