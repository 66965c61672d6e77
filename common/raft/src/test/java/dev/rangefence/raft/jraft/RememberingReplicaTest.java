package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.raft.Disposal;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.raft.admission.Boot;
import dev.rangefence.raft.admission.Roster;
import dev.rangefence.raft.admission.RosterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * G9 on real files, when the witnesses of an abandoned history return with two of its disks. Boot
 * numbers rise by random steps, so each test holds one order of the two histories' numbers.
 */
class RememberingReplicaTest {
  private record Moment(List<Path> disks, Witnesses.Answer witness) {}

  /** The keeper is down with the later history, and the others run with the abandoned one. */
  private record Split(TestNode keeper, List<TestNode> returning, String abandonedLine) {}

  @Test
  void itIsNotOverwrittenAndStopsTheGroupUntilItIsEmptied(@TempDir Path root) throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      stopAtTheKeeperAndEmptyIt(group, split(group));

      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  @Test
  void ifItKnowsALaterStartOfAPeerTheLedgersMustGoToo(@TempDir Path root) throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      Split split = split(group);
      TestNode peer = split.returning().getFirst();
      teach(split.keeper(), new Boot(peer.name, ownBoot(peer) + 1));
      stopAtTheKeeperAndEmptyIt(group, split);

      awaitTrouble(group, split.returning(), "empty or outdated disks: node-1, node-3");
      group.assertNobodyLeads();

      group.nodes.forEach(TestNode::kill);
      for (TestNode node : group.nodes) {
        Files.deleteIfExists(node.file("ledger"));
      }
      start(group.nodes);
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  @Test
  void itRemembersWritesOfTheVeryTermThatTheSnapshotWasTakenIn(@TempDir Path root)
      throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode keeper = goBackWithinATerm(group);

      keeper.startOnTheSamePort();

      awaitTrouble(group, group.others(keeper), "node-3 are from two");
      assertThat(keeper.replica.disposal(0).join()).isEqualTo(Disposal.KEEP);
    }
  }

  @Test
  void itsDamagedFilesAreNotThrownAwayForAnotherHistorys(@TempDir Path root) throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      TestNode keeper = goBackWithinATerm(group);
      Files.writeString(keeper.file("data/vote"), "no checksum fits this");

      keeper.startOnTheSamePort();

      awaitTrouble(group, group.others(keeper), "node-3 are from two");
      assertThat(keeper.file("data/vote")).hasContent("no checksum fits this");
    }
  }

  @Test
  void itMayBeDeletedOnceItsGroupHasDroppedItOrRetiredInItsEra(@TempDir Path root)
      throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      writeAndTell(group);
      TestNode follower = group.others(group.leader()).getFirst();
      long term = follower.replica.status().term();
      assertThat(follower.replica.disposal(0).join()).isEqualTo(Disposal.KEEP);
      assertThat(follower.replica.disposal(term + (1L << 30)).join()).isEqualTo(Disposal.KEEP);
      assertThat(follower.replica.disposal(term + 1).join()).isEqualTo(Disposal.DELETE);

      group.await("a removal", () -> group.leader().on(it -> it.remove(follower.name)).join());

      group.await("proof", () -> follower.replica.disposal(0).join() == Disposal.DELETE);
    }
  }

  @Test
  void filesThatAreSetAsideStayButAreNotOpenedAgain(@TempDir Path root) throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      writeAndTell(group);
      TestNode node = group.nodes.getLast();

      node.consensus.setAside(TestNode.GROUP).join();
      node.kill();
      node.listen();

      assertThat(node.consensus.storedGroups()).isEmpty();
      assertThat(node.folder)
          .isDirectoryRecursivelyContaining("glob:**/_set-aside/diary-*/data/acknowledged");
      assertThat(SetAside.in(node.folder).note()).isPresent();
    }
  }

  @Test
  void itNoticesAnUnrelatedGroupOfItsName(@TempDir Path root) throws IOException {
    try (TestGroup group = new TestGroup(root)) {
      writeAndTell(group);
      Moment first = stop(group);
      for (TestNode node : group.nodes) {
        node.wipe();
      }
      group.witness.goBackTo(new Witnesses.Answer(LogPoint.START, 0));
      start(group.nodes);
      writeAndTell(group);
      TestNode keeper = group.nodes.getLast();

      keeper.rollBackTo(first.disks().getLast());
      keeper.startOnTheSamePort();

      group.await("the meeting", keeper.replica::hasMetNamesake);
      assertThat(group.others(keeper)).noneMatch(it -> it.replica.hasMetNamesake());
    }
  }

  /** Two disks are copied one at a time, so the group never leaps. The keeper is left down. */
  private static TestNode goBackWithinATerm(TestGroup group) throws IOException {
    TestNode keeper = group.nodes.getLast();
    List<TestNode> returning = group.others(keeper);
    writeAndTell(group);
    Witnesses.Answer witness = group.witness.state();
    List<Path> disks = new ArrayList<>();
    for (TestNode node : returning) {
      node.kill();
      disks.add(node.backUp());
      node.startOnTheSamePort();
      writeAndTell(group);
    }
    group.nodes.forEach(TestNode::kill);
    // With the ledgers as they are now, the copies are as if taken without any restart.
    for (int i = 0; i < disks.size(); i++) {
      Files.copy(
          returning.get(i).file("ledger"),
          disks.get(i).resolve(TestNode.GROUP).resolve("ledger"),
          StandardCopyOption.REPLACE_EXISTING);
    }
    goBack(group, new Moment(disks, witness), returning);
    group.write(5, 10);
    return keeper;
  }

  private static Split split(TestGroup group) throws IOException {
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
    long latestBoot = rosterOf(keeper).boots().stream().mapToLong(Boot::number).max().orElseThrow();
    goBack(group, abandoned, returning);
    group.acknowledged.retainAll(abandonedLines);
    group.write(5, 10);
    while (Math.min(ownBoot(returning.getFirst()), ownBoot(returning.getLast())) <= latestBoot) {
      returning.forEach(TestNode::kill);
      start(returning);
      group.write(5, 10);
    }
    return new Split(keeper, returning, abandonedLines.getLast());
  }

  private static void stopAtTheKeeperAndEmptyIt(TestGroup group, Split split) throws IOException {
    TestNode keeper = split.keeper();
    keeper.startOnTheSamePort();

    awaitTrouble(group, split.returning(), "node-3 are from two");
    group.assertNobodyLeads();
    assertThat(keeper.diary.lines).doesNotContain(split.abandonedLine());

    keeper.wipe();
    keeper.startOnTheSamePort();
  }

  private static void awaitTrouble(TestGroup group, List<TestNode> nodes, String words) {
    group.await(
        words, () -> nodes.stream().allMatch(it -> String.valueOf(it.trouble()).contains(words)));
  }

  private static Roster.Image rosterOf(TestNode node) throws IOException {
    return new RosterFile(node.file("")).readAs(node.member);
  }

  private static long ownBoot(TestNode node) throws IOException {
    return rosterOf(node).boots().stream()
        .filter(boot -> boot.name().equals(node.name))
        .findAny()
        .orElseThrow()
        .number();
  }

  private static void teach(TestNode node, Boot boot) throws IOException {
    Roster.Image old = rosterOf(node);
    new RosterFile(node.file(""))
        .write(
            new Roster.Image(
                old.node(),
                old.address(),
                old.lineage(),
                old.disk(),
                old.boots().stream().map(it -> it.name().equals(boot.name()) ? boot : it).toList(),
                old.founders(),
                old.peers()));
  }

  private static void writeAndTell(TestGroup group) {
    group.await("a start", () -> group.nodes.stream().allMatch(it -> it.trouble() == null));
    group.write(5, 10);
    LogPoint point = group.leader().replica.point();
    for (TestNode node : group.nodes) {
      group.await(
          "the position to be stored",
          () -> {
            node.replica.noteAcknowledged(point);
            return storedBy(node).reaches(point);
          });
    }
  }

  private static LogPoint storedBy(TestNode node) {
    try {
      return new AcknowledgedFile(node.file("data"), Runnable::run).point();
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
