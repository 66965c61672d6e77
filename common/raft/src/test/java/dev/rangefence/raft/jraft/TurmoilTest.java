package dev.rangefence.raft.jraft;

import dev.rangefence.raft.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One fault after another under a stream of writes, with a snapshot every few entries. For a long
 * run, set {@code -Dturmoil.rounds} and {@code -Dturmoil.seed}.
 */
class TurmoilTest {
  private final Random random = new Random(Long.getLong("turmoil.seed", 1));

  @Test
  void nothingAcknowledgedIsLostAndTheGroupAlwaysRecovers(@TempDir Path root) throws IOException {
    RaftSettings settings = RaftSettings.defaults().withSnapshotLogBytes(400_000);
    try (TestGroup group = new TestGroup(root, 3, settings, Diary::new)) {
      for (int round = 0; round < Integer.getInteger("turmoil.rounds", 8); round++) {
        TestNode leader = group.leader();
        for (int i = 0; i < 50; i++) {
          leader.submit("unawaited " + round + "." + i, 20_000);
        }
        strike(group, random.nextBoolean() ? leader : group.others(leader).getFirst());
        write(group);
        group.awaitAgreement();
      }
    }
  }

  private void strike(TestGroup group, TestNode victim) throws IOException {
    switch (random.nextInt(7)) {
      case 0 -> {
        victim.kill();
        write(group);
        victim.start();
      }
      case 1 -> {
        victim.wipe();
        victim.start();
      }
      case 2 -> {
        victim.kill();
        Path backup = victim.backUp();
        victim.start();
        write(group);
        victim.rollBackTo(backup);
        victim.start();
      }
      case 3 -> {
        group.cutOff.add(victim.name);
        write(group);
        group.cutOff.clear();
      }
      case 4 -> {
        group.nodes.forEach(TestNode::kill);
        for (TestNode node : List.copyOf(group.nodes)) {
          node.start();
        }
      }
      case 5 -> victim.replica.reportDamage(new IOException("a block is corrupt"));
      default -> group.leader().on(Replica::handOver).join();
    }
  }

  private void write(TestGroup group) {
    group.write(1 + random.nextInt(60), 20_000);
  }
}
