package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.raft.Outcome;
import dev.rangefence.raft.admission.Copies;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G9 where a name, a folder or an address passes from one process to another. */
@Execution(ExecutionMode.CONCURRENT)
class IdentityTest {
  @TempDir Path root;

  /** No witness is asked here until the end: the third voter's disk knows of the replacement. */
  @Test
  void aPredecessorThatWakesMakesNoMajority() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 10);
      group.awaitAgreement();
      TestNode old = group.nodes.get(0);
      TestNode second = group.nodes.get(1);
      TestNode third = group.nodes.get(2);
      old.frozen = true;
      TestNode replacement = group.newNode(old.name, root.resolve("replacement"));
      replacement.open(group.founders());
      group.awaitAgreement();
      third.kill();
      group.write(5, 10);

      second.kill();
      replacement.kill();
      third.startOnTheSamePort();
      old.frozen = false;
      group.await("the predecessor to learn", () -> old.trouble() != null);
      group.assertNobodyLeads();
      assertThat(third.trouble()).contains("waiting for node-2", "outdated disks: node-1");

      second.start();
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  @Test
  void aSecondProcessWaitsUntilTheFirstIsGone() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode first = group.nodes.getFirst();
      first.kill();
      Path copy = first.backUp();
      first.start();
      group.write(5, 10);
      group.awaitAgreement();

      TestNode twin = group.newNode(first.name, copy);
      twin.open(group.founders());
      group.await("the complaint", () -> twin.trouble().contains(first.member.address() + " has"));
      group.write(5, 10);
      assertThat(first.trouble()).isNull();

      first.kill();
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  /** The two halves never exchange a message, so only the witness can tell them apart. */
  @Test
  void aWokenTwinAndTheThirdVoterAreRefusedByTheWitness() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 10);
      group.awaitAgreement();
      TestNode old = group.nodes.get(0);
      TestNode second = group.nodes.get(1);
      TestNode third = group.nodes.get(2);
      old.frozen = true;
      third.frozen = true;
      TestNode twin = group.newNode(old.name, old.backUp());
      Copies.settle(twin.folder, twin.member);
      twin.open(group.founders());
      group.write(5, 10);

      twin.kill();
      second.kill();
      old.frozen = false;
      third.frozen = false;
      TestNode outdated = group.leader();
      assertThat(outdated.submit("refused", 0).join()).isNotInstanceOf(Outcome.Refused.class);
      assertThat(group.witness.accepts(outdated.replica)).isFalse();
      group.await("it to wait", () -> String.valueOf(outdated.trouble()).contains("newer data"));

      second.start();
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  @Test
  void aTwinAtAnotherAddressMakesNoMajorityWhileAVoterIsMissing() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 10);
      group.awaitAgreement();
      TestNode old = group.nodes.get(0);
      TestNode third = group.nodes.get(2);
      old.frozen = true;
      third.frozen = true;
      TestNode twin = group.newNode(old.name, old.backUp());
      twin.open(group.founders());

      group.await("it to wait", () -> String.valueOf(twin.trouble()).contains("may be a copy"));

      third.frozen = false;
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterUndoesWhatTheGroupGaveUp(boolean inItsSnapshot) throws IOException {
    RaftSettings settings = RaftSettings.defaults().withSnapshotLogBytes(1_000_000);
    try (TestGroup group = new TestGroup(root, 3, settings, Diary::new)) {
      group.write(5, 10);
      group.awaitAgreement();
      TestNode keeper = group.leader();
      TestNode forgetful = group.others(keeper).getFirst();
      TestNode laggard = group.others(keeper).getLast();
      laggard.frozen = true;
      Path earlierDisk = forgetful.backUp();
      assertThat(keeper.submit("never acted on", inItsSnapshot ? 2_000_000 : 0).join())
          .isInstanceOf(Outcome.Applied.class);
      if (inItsSnapshot) {
        group.await("a snapshot", () -> hasSnapshot(keeper));
      }

      keeper.frozen = true;
      forgetful.rollBackTo(earlierDisk);
      forgetful.startOnTheSamePort();
      laggard.frozen = false;
      group.write(5, 10);

      keeper.frozen = false;
      group.awaitAgreement();
      assertThat(keeper.diary.lines).doesNotContain("never acted on");
    }
  }

  @Test
  void aStartOnAnEmptyFolderByMistakeDoesNotSpoilTheRealOne() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 10);
      group.awaitAgreement();
      List<TestNode> followers = group.others(group.leader());
      followers.forEach(TestNode::kill);
      TestNode mistake = group.newNode(followers.getFirst().name, root.resolve("unmounted"));
      mistake.open(group.founders());
      group.await("it to wait", () -> mistake.trouble().contains("outdated disks"));
      mistake.kill();

      followers.getFirst().startOnTheSamePort();
      group.write(5, 10);
    }
  }

  @Test
  void aGroupFormsAgainOnNewAddressesOnceItIsToldOfThem() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(5, 10);
      group.nodes.forEach(TestNode::kill);
      for (TestNode node : group.nodes) {
        node.listen();
        node.open(List.of());
      }
      group.await(
          "a leader",
          () -> {
            group.nodes.forEach(node -> node.replica.locate(group.founders()));
            return group.nodes.stream().anyMatch(node -> node.replica.leading());
          });
      group.awaitAgreement();
    }
  }

  @Test
  void aLeaderHandsOverBeforeItIsRemoved() throws IOException {
    try (TestGroup group = new TestGroup(root, 2, RaftSettings.defaults(), Diary::new)) {
      TestNode leaving = group.leader();
      TestNode heir = group.others(leaving).getFirst();
      group.await("the removal", () -> group.leader().on(it -> it.remove(leaving.name)).join());

      assertThat(heir.replica.leading()).isTrue();
      assertThat(leaving.passesBarrier()).isFalse();
      leaving.kill();
      group.write(5, 10);
    }
  }

  private static boolean hasSnapshot(TestNode node) {
    return Stream.of(node.file("data/snapshots").toFile().list())
        .anyMatch(it -> it.matches("\\d+"));
  }
}
