package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A leader that still sends heartbeats, and cannot do its job. */
@Execution(ExecutionMode.CONCURRENT)
class UnfitLeaderTest {
  @TempDir Path root;

  @Test
  void aLeaderThatCannotBeDialledHandsOverAndSaysWhy() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode unfit = group.leader();
      unfit.firewalled = true;

      awaitSuccessorOf(unfit, group);
      group.await("the reason", () -> String.valueOf(unfit.trouble()).contains("cannot reach it"));
      unfit.firewalled = false;
      group.awaitAgreement();
    }
  }

  /** It can ask both peers for a vote, and they only each other. Starved, they often lose to it. */
  @Test
  void aReplicaThatCannotBeDialledIsNotElectedWhileTheOthersAreSlowToAgree() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode unfit = group.leader();
      group.losing =
          (caller, message) -> !caller.equals(unfit) && message instanceof RaftMessage.Call;
      unfit.firewalled = true;

      long spellNanos = group.settings.electionTimeout().multipliedBy(7).toNanos();
      long[] ledNanos = {System.nanoTime()};
      group.await(
          "it to stay out of the lead",
          () -> {
            ledNanos[0] = unfit.replica.leading() ? System.nanoTime() : ledNanos[0];
            return System.nanoTime() - ledNanos[0] > spellNanos;
          });
      group.losing = (_, _) -> false;
      awaitSuccessorOf(unfit, group);
    }
  }

  @Test
  void oneWhoseReadsHangHandsOverAndIsNotGivenTheLeadBack() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode unfit = group.leader();
      unfit.diary.readsHang = true;

      awaitSuccessorOf(unfit, group);
      assertThat(unfit.trouble()).contains("reads");
      group.await(
          "a refusal", () -> !group.leader().on(it -> it.transferLeadership(unfit.name)).join());
      unfit.diary.readsHang = false;
      group.awaitAgreement();
    }
  }

  @Test
  void aLeaderWhoseLoopHangsFallsSilent() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode unfit = group.leader();
      CompletableFuture<Void> end = new CompletableFuture<>();
      unfit.hangUntil(end);
      try {
        group.await(
            "a successor", () -> group.others(unfit).stream().anyMatch(it -> it.replica.leading()));
        assertThat(unfit.trouble()).contains("hangs");
      } finally {
        end.complete(null);
      }
      group.awaitAgreement();
    }
  }

  @Test
  void aLeaderThatCannotBeDialledHandsOverInTheMiddleOfACopy() throws IOException {
    handsOverDuringACopy(unfit -> unfit.firewalled = true);
  }

  @Test
  void aLeaderWhoseDiskIsFullHandsOverInTheMiddleOfACopy() throws IOException {
    handsOverDuringACopy(unfit -> unfit.freeBytes = 0);
  }

  /** The newcomer has no room, so its copy lasts until the test gives it some. */
  private void handsOverDuringACopy(Consumer<TestNode> fault) throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      group.write(300, 2000);
      TestNode newcomer = group.newNode();
      newcomer.freeBytes = 0;
      newcomer.open(List.of());
      TestNode unfit = group.leader();
      unfit.on(it -> it.add(newcomer.member));
      group.await("it to follow", () -> newcomer.replica.leader().isPresent());

      fault.accept(unfit);

      awaitSuccessorOf(unfit, group);
      newcomer.freeBytes = Long.MAX_VALUE;
      group.await("its vote", () -> group.leader().on(it -> it.add(newcomer.member)).join());
    }
  }

  private static void awaitSuccessorOf(TestNode unfit, TestGroup group) {
    group.await("a successor", () -> !group.leader().equals(unfit));
    group.write(3, 10);
  }
}
