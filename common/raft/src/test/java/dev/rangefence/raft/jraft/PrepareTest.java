package dev.rangefence.raft.jraft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.raft.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The reading that a machine does before an apply. */
class PrepareTest {
  @TempDir Path root;

  @Test
  void everyReplicaReadsBeforeItAppliesAndKeepsItsLoopFreeMeanwhile() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode leader = group.holdTheLead();
      CompletableFuture<Void> disk = new CompletableFuture<>();
      group.nodes.forEach(node -> node.diary.reading = disk);
      CompletableFuture<Outcome<Integer>> outcome = leader.submit("cold", 0);
      try {
        for (TestNode node : group.nodes) {
          group.await("a read", () -> node.diary.prepared.contains("cold"));
          assertThat(node.on(_ -> completedFuture(node.diary.lines.size())).join()).isZero();
        }
      } finally {
        disk.complete(null);
      }

      outcome.join();
      group.awaitAgreement();
      assertThat(leader.diary.lines).containsExactly("cold");
    }
  }

  @Test
  void aReadThatFailsHoldsUpNoApply() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode leader = group.holdTheLead();
      leader.diary.failsToPrepare = true;
      for (TestNode follower : group.others(leader)) {
        follower.diary.reading = failedFuture(new IOException("the read fails"));
      }

      CompletableFuture<Outcome<Integer>> outcome = leader.submit("unread", 0);
      group.await("the outcome", outcome::isDone);
      assertThat(outcome.join()).isEqualTo(new Outcome.Applied<>(1));
      group.awaitAgreement();
    }
  }

  @Test
  void aLeaderWhoseReadHangsIsReplaced() throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode leader = group.leader();
      CompletableFuture<Void> disk = new CompletableFuture<>();
      leader.diary.reading = disk;
      try {
        var _ = leader.submit("stuck", 0);
        group.await(
            "a successor",
            () -> group.others(leader).stream().anyMatch(it -> it.replica.leading()));
        assertThat(leader.trouble()).isEqualTo("the disk has stalled");
      } finally {
        disk.complete(null);
      }
      group.awaitAgreement();
    }
  }
}
