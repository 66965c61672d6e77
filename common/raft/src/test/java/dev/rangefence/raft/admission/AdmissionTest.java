package dev.rangefence.raft.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** G9 in simulated time, with Raft played by hand. */
class AdmissionTest extends HandPlayedGroup {
  AdmissionTest() {
    super(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aGroupIsFoundedOnlyByAllItsFounders(int size) {
    create(size);
    nodes.subList(1, size).forEach(Node::start);
    settle();
    assertThat(followers()).isEmpty();

    nodes.getFirst().start();
    settle();
    assertThat(nodes).allMatch(node -> node.admission.mayStand());
    assertThat(nodes.stream().map(node -> node.roster.lineage()).distinct()).hasSize(1);
    assertThat(questions.getFirst().occasion()).isEqualTo(Witnesses.Occasion.FOUNDING);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void emptyDisksDoNotFoundAGroupThatTheWitnessesKnow(int size) {
    found(size);
    nodes.forEach(Node::kill);
    nodes.forEach(Node::wipe);
    nodes.forEach(Node::start);
    settle();

    assertThat(followers()).isEmpty();
    assertThat(node(0).admission.obstacle()).contains("was acknowledged", "Lost disks");
  }

  @Test
  void aLeaderAdmitsWithoutTheWitnessesAndWithoutANewTerm() {
    found(3);
    long term = node(0).disk.term();
    LogPoint before = node(0).disk.last();
    node(1).wipe();
    node(1).start();
    settle();

    assertThat(questions).isEmpty();
    assertThat(node(0).disk.term()).isEqualTo(term);
    assertThat(node(1).admission.mayStand()).isFalse();
    assertThat(node(1).admission.mayVoteFor(before)).isFalse();
    assertThat(node(1).admission.mayVoteFor(node(0).disk.last())).isTrue();
  }

  @Test
  void twoOfThreeCarryOnOnlyOnTheWitnessesWord() {
    found(3);
    nodes.forEach(Node::kill);
    witnessesAnswer = false;
    node(1).start();
    node(2).start();
    settle();
    assertThat(followers()).isEmpty();
    assertThat(node(1).admission.obstacle()).contains("no witness is up");

    witnessesAnswer = true;
    settle();
    assertThat(followers()).hasSize(2).allMatch(node -> node.disk.term() >= promisedTerm);
    assertThat(questions).allMatch(it -> it.occasion() == Witnesses.Occasion.UNVOUCHED);
  }

  @Test
  void aRollbackThatNoPeerCanSeeWaitsAndDisturbsNobody() {
    found(3);
    Disk earlier = node(1).disk;
    node(2).reachable = false;
    node(0).lead();
    node(0).kill();
    node(2).leader = null;
    node(2).reachable = true;
    node(1).disk = earlier;
    node(1).start();
    settle();

    assertThat(node(1).follows()).isFalse();
    assertThat(node(1).admission.obstacle()).contains("was acknowledged", "start node-0");
    assertThat(questions).allMatch(question -> question.term() == 0);

    node(0).start();
    settle();
    assertThat(node(1).admission.mayVoteFor(node(2).disk.last())).isFalse();
    assertThat(node(2).admission.mayStand()).isFalse();
    assertThat(node(1).admission.mayVoteFor(acknowledged)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"2, 1, true", "3, 1, true", "3, 2, false", "4, 2, true", "5, 2, true", "5, 3, false"})
  void theIntactDisksMustMeetEveryMajority(int size, int wiped, boolean carriesOn) {
    found(size);
    nodes.forEach(Node::kill);
    nodes.subList(0, wiped).forEach(Node::wipe);
    nodes.forEach(Node::start);
    world.runFor(Duration.ofSeconds(4));

    assertThat(followers()).hasSize(carriesOn ? size : 0);
  }

  @Test
  void aSupersededProcessLeavesAndYieldsToItsSuccessor() {
    found(3);
    node(1).reachable = false;
    Node twin = new Node("node-1", "elsewhere");
    twin.disk = node(1).disk;
    twin.start();
    settle();
    assertThat(node(2).roster.accept("node-1", node(1).roster.lineage(), node(1).roster.boots()))
        .isFalse();

    node(1).reachable = true;
    settle();
    assertThat(node(1).follows()).isFalse();
    assertThat(node(1).admission.obstacle()).contains("elsewhere", "stop one");
    assertThat(twin.follows()).isTrue();

    twin.kill();
    world.runFor(Duration.ofSeconds(5));
    assertThat(node(1).admission.obstacle()).contains("has replaced this one");
    world.runFor(Duration.ofSeconds(10));
    assertThat(node(1).follows()).isTrue();
  }

  @Test
  void aCopyFromBeforeASecondFoundingYieldsOnceThatCommitsWithoutIt() {
    Disk copy = foundAgainFromTheLastDisk();
    node(1).reachable = false;
    node(0).disk = copy;
    node(0).start();
    world.runFor(Duration.ofSeconds(10));
    assertThat(node(0).startedOverIn).isZero();
    assertThat(node(0).admission.obstacle()).contains("once the group works without it");

    node(1).reachable = true;
    settle();
    assertThat(node(0).startedOverIn).isEqualTo(node(2).roster.lineage());
    assertThat(node(0).follows()).isFalse();
  }

  @Test
  void aSecondFoundingNeverYieldsToCopiesFromBeforeIt() {
    found(3);
    node(0).kill();
    Roster.Image old = node(0).disk.roster();
    Roster.Image later =
        new Roster.Image(
            old.node(),
            old.address(),
            old.lineage() + 1,
            old.disk(),
            old.boots(),
            old.founders(),
            old.peers());
    node(1).lead();
    node(0).disk = new Disk(later, node(0).disk.term(), node(0).disk.log());
    node(0).start();
    world.runFor(Duration.ofSeconds(10));

    assertThat(node(1).prove().join()).isPresent();
    assertThat(nodes).allMatch(node -> node.startedOverIn == 0);
  }

  @Test
  void twoDisksOfAHistoryThatWasGivenUpDoNotOutvoteItsSuccessor() {
    assertTwoDisksThatWereGivenUpWait(Duration.ofMinutes(1));
  }

  @Test
  void abandonedDisksDoNotOutvoteTheirSuccessorThoughTheWallClockWasSetBack() {
    assertTwoDisksThatWereGivenUpWait(Duration.ofHours(-1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void disksFromAfterASnapshotOfEveryMachineSayWhyTheyStayOut(int returning) {
    List<Disk> abandoned = goBackWithTheClock();
    restartOn(abandoned.subList(0, returning));

    assertThat(nodes.subList(0, returning))
        .as("the abandoned")
        .noneMatch(Node::follows)
        .allMatch(node -> node.admission.obstacle().contains("abandoned"));
  }

  @Test
  void disksFromAfterASnapshotStayOutThoughEveryVoterAnswersAndNoWitnessDoes() {
    List<Disk> abandoned = goBackWithTheClock();
    witnessesAreSkipped = true;
    node(0).disk = abandoned.get(0);
    node(1).disk = abandoned.get(1);
    // Each history may have drawn the higher boots for its own disks, so that none looks outdated.
    List<Boot> boots = nodes.stream().map(AdmissionTest::storedBoot).toList();
    restartOn(disks().stream().map(disk -> withBoots(disk, boots)).toList());

    assertThat(nodes.subList(0, 2)).as("the abandoned").noneMatch(Node::follows);
  }

  @Test
  void noAbandonedDiskGetsInThroughALeaderWithALowerTerm() {
    List<Disk> abandoned = goBackWithTheClock();
    // A peer's failed bid has left it as high a term, so this disk has not outrun them all.
    node(1).disk = new Disk(node(1).disk.roster(), abandoned.get(0).term(), node(1).disk.log());
    node(0).disk = withBoots(abandoned.get(0), node(0).roster.boots());
    node(0).start();
    world.runFor(Duration.ofSeconds(10));

    assertThat(nodes.subList(0, 1)).as("the abandoned").noneMatch(Node::follows);
  }

  @Test
  void onceTheyAreEmptiedTheGroupResumesFromTheDiskThatIsLeft() {
    restartOn(goBackWithTheClock().subList(0, 2));
    LogPoint revocation = acknowledged;
    foundAgainFrom(node(2).disk);

    assertThat(disks())
        .allMatch(it -> it.last().reaches(revocation) && !it.log().bypasses(revocation));
  }

  /** Every machine goes back to a snapshot, its clock too. Returns the abandoned disks. */
  private List<Disk> goBackWithTheClock() {
    found(3);
    List<Disk> snapshot = disks();
    List<Disk> abandoned = goOnAndGiveUp(Duration.ofHours(-1));
    restartOn(snapshot);
    node(2).lead();
    assertThat(abandoned).allMatch(disk -> disk.last().reaches(acknowledged));
    return abandoned;
  }

  private static Boot storedBoot(Node node) {
    String name = node.member.name();
    return new Boot(name, Boot.numberOf(name, node.disk.roster().boots()));
  }

  private static Disk withBoots(Disk disk, List<Boot> boots) {
    Roster.Image was = disk.roster();
    return new Disk(
        new Roster.Image(
            was.node(),
            was.address(),
            was.lineage(),
            was.disk(),
            boots,
            was.founders(),
            was.peers()),
        disk.term(),
        disk.log());
  }

  @Test
  void withARightClockTheAbandonedDisksAreMerelyOutdated() {
    found(3);
    List<Disk> copies = disks();
    List<Disk> givenUp = goOnAndGiveUp(Duration.ofMinutes(1));
    restartOn(copies);
    node(2).lead();

    assertThat(givenUp).allMatch(disk -> !disk.last().reaches(acknowledged));
  }

  @Test
  void noAbandonedDiskIsTheLongestLogOnceTheRostersAreDeleted() {
    Disk givenUp = goOnFromACopy(Duration.ofMinutes(1)).getFirst();
    node(0).disk = givenUp;
    node(1).wipe();
    restartOn(nodes.stream().map(AdmissionTest::withoutRoster).toList());

    assertThat(node(2).admission.mayStand()).isTrue();
    assertThat(nodes).noneMatch(node -> node.admission.mayVoteFor(givenUp.last()));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void oneOfThemYieldsWhicheverLineageIsHigher(int distance) {
    Disk givenUp = goOnFromACopy(Duration.ofMinutes(1)).getFirst();
    Roster.Image old = givenUp.roster();
    Roster.Image cousin =
        new Roster.Image(
            old.node(),
            old.address(),
            node(2).roster.lineage() + distance,
            old.disk(),
            old.boots(),
            old.founders(),
            old.peers());
    node(0).disk = new Disk(cousin, givenUp.term(), givenUp.log());
    node(0).start();
    settle();

    assertThat(node(0).startedOverIn).isEqualTo(node(2).roster.lineage());
  }

  private void assertTwoDisksThatWereGivenUpWait(Duration wallStep) {
    List<Disk> givenUp = goOnFromACopy(wallStep);
    for (int i = 0; i < 2; i++) {
      node(i).disk = givenUp.get(i);
      node(i).start();
    }
    world.runFor(Duration.ofSeconds(10));

    assertThat(followers()).as("the followers").containsExactly(node(2));
    assertThat(node(0).admission.obstacle()).contains("was acknowledged");
  }

  /** Goes on from an old copy, with forgetful witnesses and no new id. Returns the lost disks. */
  private List<Disk> goOnFromACopy(Duration wallStep) {
    found(3);
    Disk copy = node(2).disk;
    List<Disk> givenUp = goOnAndGiveUp(wallStep);
    foundAgainFrom(copy);
    return givenUp;
  }

  /** Power cuts raise the group's term, and then the witnesses forget it. Returns its disks. */
  private List<Disk> goOnAndGiveUp(Duration wallStep) {
    for (int cuts = 0; cuts < 3; cuts++) {
      restartOn(disks());
      node(0).lead();
    }
    acknowledged = LogPoint.START;
    promisedTerm = 0;
    process.clock().stepWall(wallStep);
    return disks();
  }

  private List<Disk> disks() {
    return nodes.stream().map(node -> node.disk).toList();
  }

  private void restartOn(List<Disk> disks) {
    nodes.forEach(Node::kill);
    for (int i = 0; i < disks.size(); i++) {
      node(i).disk = disks.get(i);
    }
    nodes.forEach(Node::start);
    world.runFor(Duration.ofSeconds(10));
  }

  private static Disk withoutRoster(Node node) {
    return new Disk(Roster.Image.blank(node.member), node.disk.term(), node.disk.log());
  }

  /** Step 2 of "Lost disks", after two disks were lost. Returns the first of those. */
  private Disk foundAgainFromTheLastDisk() {
    found(3);
    Disk lost = node(0).disk;
    foundAgainFrom(node(2).disk);
    return lost;
  }

  private void foundAgainFrom(Disk left) {
    nodes.forEach(Node::kill);
    nodes.forEach(Node::wipe);
    node(2).formerLineage = left.roster().lineage();
    node(2).disk = new Disk(Roster.Image.blank(node(2).member), left.term(), left.log());
    nodes.forEach(Node::start);
    world.runFor(Duration.ofSeconds(10));
    assertThat(followers()).hasSize(3);
    node(2).lead();
  }

  @Test
  void aCopyAtAnotherAddressAndASecondDiskThatGoesBackLoseNothing() {
    assertACopyAndARollbackLoseNothing("elsewhere");
  }

  @Test
  @ExpectedToFail(
      value = "a copy that has its original's address too passes for a restart",
      withExceptions = AssertionError.class)
  void aCopyAtTheSameAddressAndASecondDiskThatGoesBackLoseNothing() {
    assertACopyAndARollbackLoseNothing("host-1");
  }

  /** The original's side hears no witness, and ends with a process for every voter. */
  private void assertACopyAndARollbackLoseNothing(String hostOfCopy) {
    found(3);
    Disk earlier = node(2).disk;
    node(0).reachable = node(1).reachable = false;
    node(2).leader = null;
    Node twin = new Node("node-1", hostOfCopy);
    twin.disk = node(1).disk;
    twin.start();
    world.runFor(Duration.ofSeconds(10));
    if (twin.follows()) {
      node(2).lead();
    }

    twin.kill();
    witnessesAnswer = false;
    node(0).reachable = node(1).reachable = true;
    node(2).disk = earlier;
    node(2).start();
    world.runFor(Duration.ofSeconds(10));

    assertThat(followers()).hasSize(3);
    assertThat(node(0).prove().join().orElseThrow()).isGreaterThan(acknowledged);
  }

  @Test
  void aDiskAtANewAddressCountsOnceEveryVoterHasAnsweredAndFromThenOn() {
    found(3);
    nodes.forEach(Node::kill);
    Node moved = new Node("node-1", "elsewhere");
    moved.disk = node(1).disk;
    node(2).start();
    for (int starts = 0; starts < 2; starts++) {
      moved.start();
      world.runFor(Duration.ofSeconds(10));
      assertThat(followers()).isEmpty();
    }
    assertThat(node(2).admission.obstacle()).contains("waiting for node-0", "node-1 may be a copy");

    node(0).wipe();
    node(0).start();
    world.runFor(Duration.ofSeconds(5));
    assertThat(followers()).hasSize(3);

    nodes.forEach(Node::kill);
    moved.start();
    node(2).start();
    world.runFor(Duration.ofSeconds(5));
    assertThat(followers()).containsExactly(node(2), moved);
  }

  @Test
  void ofTwoThatWaitTogetherTheLaterBootKeepsTheName() {
    found(3);
    node(1).kill();
    Node successor = new Node("node-1", "elsewhere");
    successor.start();
    settle();
    node(0).lead();
    successor.kill();
    settle();

    node(0).kill();
    node(2).leader = null;
    witnessesAnswer = false;
    node(1).start();
    successor.start();
    settle();
    witnessesAnswer = true;
    node(0).start();
    settle();
    assertThat(followers()).containsExactly(node(0), node(2), successor);
  }

  @Test
  void aReplicaThatMissedABidDoesNotVoteInItsTerm() {
    found(3);
    node(0).kill();
    node(1).start();
    node(2).leader = null;
    node(2).reachable = false;
    node(0).start();
    settle();

    witnessesAnswer = false;
    loop.execute(() -> node(2).admission.noteTerm(promisedTerm + 1));
    settle();
    assertThat(node(2).admission.mayVoteFor(acknowledged)).isFalse();
    assertThat(node(2).admission.mayStand()).isFalse();
  }

  @Test
  void aDiskThatLostOnlyItsLastVoteDoesNotCastItAgain() {
    found(3);
    nodes.forEach(node -> node.leader = null);
    node(0).kill();
    long votedTerm = node(1).disk.term() + 1;
    node(1).disk = new Disk(node(1).disk.roster(), votedTerm, node(1).disk.log());
    node(0).start();
    settle();

    assertThat(node(0).admission.mayStand()).isTrue();
    assertThat(node(0).disk.term()).isGreaterThan(votedTerm);
  }

  @Test
  void aFloorThatDiedWithItsHolderIsGivenUp() {
    found(3);
    nodes.forEach(Node::kill);
    LogPoint tail = new LogPoint(acknowledged.term(), acknowledged.index() + 1);
    node(0).disk = new Disk(node(0).disk.roster(), tail.term(), node(0).disk.log().then(tail));
    nodes.forEach(Node::start);
    settle();
    node(0).kill();
    assertThat(node(1).admission.mayStand()).isFalse();

    world.runFor(Duration.ofSeconds(10));
    assertThat(followers()).hasSize(2).allMatch(node -> node.admission.mayStand());
  }

  @Test
  void aDiskWithOnlyItsRosterLeftIsNotIntact() {
    found(3);
    nodes.forEach(Node::kill);
    node(1).disk = new Disk(node(1).disk.roster(), 0, Ancestry.NONE);
    node(1).start();
    node(2).start();
    settle();

    assertThat(node(2).admission.obstacle()).contains("node-0", "outdated disks: node-1");
  }

  @Test
  void aRosterForgetsFormerMembersButNoVoter() {
    found(3);
    List<Boot> visitors =
        IntStream.range(0, 100)
            .mapToObj(i -> new Boot("guest-" + i, Long.MAX_VALUE / 2 + i))
            .toList();
    node(0).roster.accept("guest-0", node(0).roster.lineage(), visitors);

    assertThat(node(0).roster.boots())
        .hasSize(16)
        .map(Boot::name)
        .contains("node-0", "node-1", "node-2", "guest-99");
  }

  @Test
  void peersDoNotTeachEachOtherAFormerMemberForEver() {
    found(3);
    Member gone = new Member("gone", SimWorld.addressOf("nowhere"));
    node(0).roster.addresses().suggest(gone);
    world.runFor(Duration.ofSeconds(30));
    node(1).roster.addresses().suggest(gone);
    world.runFor(Duration.ofSeconds(70));

    assertThat(nodes).allMatch(node -> node.roster.addresses().find("gone").isEmpty());
  }

  @Test
  void aForkedReplicaVouchesForAPeerBeforeItDiscardsItsFiles() {
    found(3);
    node(2).reachable = false;
    node(0).lead();
    node(2).reachable = true;
    node(1).wipe();
    loop.execute(() -> node(2).admission.noteFork(node(0).disk.term()));
    node(1).start();
    world.runFor(Duration.ofSeconds(5));
    assertThat(followers()).containsExactly(node(0), node(1));
    assertThat(node(2).discarded).isFalse();

    node(0).lead();
    assertThat(node(2).discarded).isTrue();
  }

  @Test
  void aLeaderThatAppearsWhileTheWitnessesAreAskedIsNotDeposed() {
    found(3);
    nodes.forEach(node -> node.leader = null);
    node(2).reachable = false;
    whenAsked =
        () -> {
          node(2).reachable = true;
          node(0).leader = node(2).leader = "node-0";
        };
    node(1).start();
    settle();

    assertThat(node(1).follows()).isTrue();
    assertThat(node(0).leader).isEqualTo("node-0");
  }

  @Test
  void anEmptyDiskDisplacesNoRealOneOnTheWordOfALeaderThatCannotCommit() {
    found(3);
    Disk real = node(1).disk;
    node(1).kill();
    settle();
    node(2).kill(); // The leader has only just heard it.
    node(1).wipe();
    node(1).start();
    settle();

    node(1).kill();
    node(1).disk = real;
    node(0).leader = null;
    node(1).start();
    settle();
    settle();
    assertThat(node(1).follows()).isTrue();
  }
}
