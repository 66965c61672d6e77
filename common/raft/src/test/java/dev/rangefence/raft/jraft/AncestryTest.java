package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.raft.LogPoint;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log's ancestry outlasts the cutting of the log, and the copying of a snapshot (G9). */
class AncestryTest {
  private static final RaftSettings OFTEN = RaftSettings.defaults().withSnapshotLogBytes(100_000);

  @TempDir Path root;

  @Test
  void snapshotsTellAnEntryThatTheyHoldFromOneOfAnotherHistory() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, OFTEN, Diary::new)) {
      group.write(5, 10);
      LogPoint own = group.leader().replica.point();
      restart(group, own);
      TestNode refilled = group.others(group.leader()).getFirst();
      group.awaitAgreement();
      refilled.wipe();
      SnapshotTest.outrunTheLog(group);
      refilled.start();
      group.awaitAgreement();
      assertThat(refilled.diary.restores.get()).isPositive();

      restart(group, new LogPoint(own.term() + 1_000_000, own.index() + 1));
      for (TestNode node : group.nodes) {
        group.await("a refusal", () -> String.valueOf(node.trouble()).contains("abandoned"));
      }

      restart(group, own);
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  private static void restart(TestGroup group, LogPoint acknowledged) throws IOException {
    group.nodes.forEach(TestNode::kill);
    group.witness.remember(acknowledged);
    for (TestNode node : group.nodes) {
      node.startOnTheSamePort();
    }
  }
}
