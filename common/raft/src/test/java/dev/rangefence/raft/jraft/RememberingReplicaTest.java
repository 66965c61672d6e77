package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.raft.LogPosition;
import dev.rangefence.raft.Witnesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** G9 on real files, when the witnesses of an abandoned history return with two of its disks. */
class RememberingReplicaTest {
  private record Moment(List<Path> disks, Witnesses.Answer witness) {}

  @Test
  void itIsNotOverwrittenAndStopsTheGroupUntilItIsEmptied(@TempDir Path root) throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      writeAndTell(group);
      Moment snapshot = stop(group);
      start(group.nodes);
      writeAndTell(group);
      List<String> abandonedLines = List.copyOf(group.acknowledged);
      Moment abandoned = stop(group);
      goBack(group, snapshot, group.nodes);
      writeAndTell(group);
      TestNode keeper = group.nodes.getLast();
      List<TestNode> returning = group.others(keeper);

      stop(group);
      goBack(group, abandoned, returning);
      group.acknowledged.retainAll(abandonedLines);
      group.write(5, 10);
      keeper.startOnTheSamePort();

      group.await(
          "both to stop",
          () ->
              returning.stream()
                  .allMatch(it -> String.valueOf(it.trouble()).contains("node-3 are from two")));
      group.assertNobodyLeads();
      assertThat(keeper.diary.lines).doesNotContain(abandonedLines.getLast());

      keeper.wipe();
      keeper.startOnTheSamePort();
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  private static void writeAndTell(TestGroup group) {
    group.await("a start", () -> group.nodes.stream().allMatch(it -> it.trouble() == null));
    group.write(5, 10);
    LogPosition position = group.leader().replica.position();
    for (TestNode node : group.nodes) {
      group.await(
          "the position to be stored",
          () -> {
            node.replica.noteAcknowledged(position);
            return storedBy(node).term() == position.term();
          });
    }
  }

  private static LogPosition storedBy(TestNode node) {
    try {
      return new AcknowledgedFile(node.file("data/acknowledged"), Runnable::run).position();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Moment stop(TestGroup group) throws IOException {
    List<Path> disks = new ArrayList<>();
    group.nodes.forEach(TestNode::kill);
    for (TestNode node : group.nodes) {
      disks.add(node.backUp());
    }
    return new Moment(disks, group.witness.state());
  }

  private static void goBack(TestGroup group, Moment moment, List<TestNode> nodes)
      throws IOException {
    group.witness.goBackTo(moment.witness());
    for (TestNode node : nodes) {
      node.rollBackTo(moment.disks().get(group.nodes.indexOf(node)));
    }
    start(nodes);
  }

  private static void start(List<TestNode> nodes) throws IOException {
    for (TestNode node : nodes) {
      node.startOnTheSamePort();
    }
  }
}
