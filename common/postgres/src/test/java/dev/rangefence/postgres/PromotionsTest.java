package dev.rangefence.postgres;

import static dev.rangefence.postgres.Node.APPLIED;
import static dev.rangefence.postgres.Node.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.history.Choice;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.jdbc.PgConnection;
import org.postgresql.jdbc.PgDatabaseMetaData;

/** Which of several hosts is used (H6, H9), and what a former primary may still say (H7). */
@Timeout(120)
class PromotionsTest {
  @TempDir Path folder;

  private LocalPostgres primary;
  private LocalPostgres standby;
  private @Nullable LocalPostgres another;
  private Node node;

  @BeforeEach
  void startBoth() throws IOException {
    primary = Servers.start(folder.resolve("primary"));
    standby = follow("standby");
    node = new Node(both());
    node.install(TOKEN);
    assertThat(node.write("door", 1, "granted")).isEqualTo(APPLIED);
    admitAs(1);
  }

  @AfterEach
  void stop() {
    Servers.close(node, primary, standby, another);
  }

  /** The former primary cannot know whether the cluster has gone on with some copy. */
  @ParameterizedTest
  @CsvSource({"*, false", "*, true", "'', false", "'', true"})
  void noPrimaryAnswersAServerOutsideTheControllersTerm(String names, boolean namesBoth) {
    name(names);
    assertThat(admit()).isInstanceOf(Instance.class);
    try (Node cutOff = new Node(namesBoth ? both() : primary.url())) {
      assertThat(cutOff.read("door")).isEqualTo("granted");
      assertThat(guardsStand(cutOff)).isTrue();

      cutOff.store.gate().trustRulingWhile(() -> false);

      assertThatThrownBy(() -> guardsStand(cutOff)).hasCauseInstanceOf(StoreUnavailable.class);
      assertThatThrownBy(() -> cutOff.read("door")).hasCauseInstanceOf(StoreUnavailable.class);
    }
  }

  @Test
  void aServerOfTheLastReleaseGetsNoProofThatItMayGoOnAlone() {
    String call = "call rangefence.reach_standbys(" + node.instance().id() + ", '{}', 7)";

    assertThatThrownBy(() -> primary.sql(call)).hasStackTraceContaining("no controller answers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"promoted", "dump", "files"})
  void aCopyOnANamedHostIsNotUsedWhileThePrimaryIsDownUntilItIsAdopted(String how)
      throws IOException {
    node.admit();
    makeACopy(how);
    primary.close();

    awaitAdviceToAdopt(node);
    try (Node restarted = new Node(standbyFirst())) {
      awaitAdviceToAdopt(restarted);
    }
    assertThat(node.write("door", 2, "revoked")).isNotEqualTo(APPLIED);

    Sighting adopted = adopt(nameOf(standby));
    assertThat(adopted.objection(node.store.gate().level())).isNull();
    assertThat(node.look()).isEqualTo(adopted);
    assertThat(adopt(nameOf(standby))).isEqualTo(adopted);
    try (Node nextLeader = new Node(both())) {
      assertThat(nextLeader.look()).isEqualTo(adopted);
    }
  }

  @Test
  void aPrimaryThatRestartsBesideADrillNeedsNoAdoption() throws IOException {
    node.admit();
    long lineage = node.instance().lineage();
    promoteOnceCaughtUp();
    primary.close();
    awaitAdviceToAdopt(node);

    primary = LocalPostgres.start(folder.resolve("primary"), primary.port(), List.of());

    assertThat(node.instance().lineage()).isEqualTo(lineage);
  }

  @Test
  void aLoneHostInTheAddressNeedsNoAdoption() {
    promoteOnceCaughtUp();

    try (Node behindOneName = new Node(standby.url())) {
      assertThat(behindOneName.<Sighting>await(RestorableStore::look)).isInstanceOf(Instance.class);
    }
  }

  @Test
  void aPrimaryThatTheLastReleaseAdmittedIsAdoptedByItsUse() throws IOException {
    node.admit();
    primary.sql("set rangefence.guarded = yes; delete from rangefence.slots where slot = -5");
    reviewAndLook(node.instance().id());

    try (Node nextLeader = new Node(both())) {
      assertThat(nextLeader.<Sighting>await(RestorableStore::look)).isInstanceOf(Instance.class);
    }
  }

  @Test
  void neitherAStandbyNorAnUnnamedOrAmbiguousHostIsAdopted() {
    assertThat(adopt(nameOf(standby)))
        .isInstanceOf(Sighting.Unreachable.class)
        .asString()
        .contains("it is a standby");
    for (String name : List.of("127.0.0.1", "db9", "", "'; drop schema rangefence")) {
      assertThat(adopt(name))
          .isInstanceOf(Sighting.Unfit.class)
          .asString()
          .contains(nameOf(primary), nameOf(standby));
    }
  }

  @Test
  void anAdoptedHostThatLacksCommitsIsRefusedAndDisplacesNoPrimary() {
    node.admit();
    long inUse = node.instance().id();
    promoteOnceCaughtUp();
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
    CommitLevel acknowledged = node.store.gate().level();

    assertThat(adopt(nameOf(standby)).objection(acknowledged)).contains("lacks acknowledged");
    assertThat(node.instance().id()).isEqualTo(inUse);

    primary.close();
    assertThat(objectionTo(acknowledged)).contains("lacks acknowledged commits");
  }

  @Test
  void aStandbyWithEveryCommitIsFoundBesideARefusedHostUntilItStops() throws IOException {
    another = follow("another");
    try (Node leader =
        new Node(both().replace("/postgres?", "," + nameOf(another) + "/postgres?"))) {
      node.admit();
      promoteOnceCaughtUp();
      assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
      CommitLevel acknowledged = node.store.gate().level();
      leader.store.gate().follow(new Ruling.Open(node.instance().id(), acknowledged));
      adopt(nameOf(standby));
      primary.close();

      awaitStandbyWith(acknowledged, leader, Optional.of(nameOf(another)));
      assertThat(leader.store.standbyWith(acknowledged.forked())).isEmpty();
      another.close();
      awaitStandbyWith(acknowledged, leader, Optional.empty());
    }
  }

  private static void awaitStandbyWith(CommitLevel level, Node looker, Optional<String> host) {
    Servers.await(() -> {
      looker.await(RestorableStore::look);
      return looker.store.standbyWith(level).equals(host);
    });
  }

  private void makeACopy(String how) throws IOException {
    if (how.equals("promoted")) {
      promoteOnceCaughtUp();
      return;
    }
    standby.close();
    if (how.equals("files")) {
      primary.backUpTo(folder.resolve("copy"), false);
    }
    standby = LocalPostgres.start(folder.resolve("copy"), standby.port(), List.of());
    if (how.equals("dump")) {
      primary.runClient("pg_dump", "-Fc", "-f", "dump", "postgres");
      standby.runClient("pg_restore", "-d", "postgres", folder.resolve("primary/dump").toString());
    }
  }

  private void awaitAdviceToAdopt(Node looker) {
    Servers.await(() -> {
      assertThat(looker.<Sighting>await(RestorableStore::look))
          .isInstanceOf(Sighting.Unreachable.class);
      return looker.store.gate().problem().orElse("").contains(adviceToAdopt());
    });
  }

  private String adviceToAdopt() {
    return "rangefence adopt " + nameOf(standby);
  }

  private Sighting adopt(String host) {
    return node.await(s -> s.adopt(host, s.gate().level()));
  }

  @Test
  void aFormerPrimaryThatIsNamedFirstIsPassedOverForTheOneWithTheCommits() {
    promoteOnceCaughtUp();
    Instance begun;
    try (Node leader = new Node(standby.url())) {
      long promoted = leader.instance().id();
      begun = (Instance) leader.await(s -> s.beginLife(promoted, 9, TOKEN.next()));
    }
    node.store.gate().follow(new Ruling.Open(begun.id(), begun.level()));
    assertThatThrownBy(() -> node.read("door")).hasCauseInstanceOf(StoreUnavailable.class);

    Servers.await(() -> node.look().equals(begun));
    assertThat(node.read("door")).isEqualTo("granted");
  }

  @Test
  void aFailedAdmissionNamesThePromotedStandbyForWhichThePrimaryWaits() {
    name("*");
    long former = ((Instance) admit()).id();
    standby.promote();

    Servers.await(() -> admit().toString().contains(adviceToAdopt()));
    assertThat(node.instance().id()).isEqualTo(former);

    assertThat(adopt(nameOf(standby))).isEqualTo(node.look());
  }

  /** The paused sender stands for a cut link: the primary still lists its standby. */
  @Test
  void aPrimaryWhoseStandbyWasPromotedIsLeftOnlyAtItsAdoptionWhichHealthAsksFor() throws Exception {
    long former = awaitTheStandby();
    awaitReplay();
    String sender = primary.sql("select pid from pg_stat_replication");
    signal("-STOP", sender);
    try {
      standby.promote();

      Servers.await(() -> reviewAndLook(former) != former || problem().contains(adviceToAdopt()));
      assertThat(node.instance().id()).isEqualTo(former);
      assertThat(problem()).contains(nameOf(primary));

      Instance adopted = (Instance) adopt(nameOf(standby));
      for (int look = 0; look < 20; look++) {
        assertThat(node.instance().id()).isEqualTo(adopted.id());
      }
    } finally {
      signal("-CONT", sender);
    }
  }

  @Test
  void aPrimaryThatCommitsIsNotLeftForAStandbyThatWasPromotedOnTrial() {
    long inUse = node.instance().id();
    promoteOnceCaughtUp();

    for (int review = 0; review < 20; review++) {
      assertThat(reviewAndLook(inUse)).isEqualTo(inUse);
    }
    assertThat(node.store.gate().problem()).isEmpty();
  }

  @Test
  void aNodeThatStartsAndMeetsADrillsHostFirstTurnsToThePrimary() {
    Instance inUse = node.instance();
    promoteOnceCaughtUp();

    try (Node restarted = new Node(standbyFirst())) {
      restarted.store.gate().follow(new Ruling.Open(inUse.id(), inUse.level()));

      assertThat(restarted.instance().id()).isEqualTo(inUse.id());
      assertThat(restarted.read("door")).isEqualTo("granted");
    }
  }

  @Test
  void probesThatFailForALockShowNoStall() throws SQLException {
    long inUse = awaitTheStandby();
    String waiting = "select count(*) from pg_locks where not granted";
    try (Connection connection = Connections.to(primary.url(), null).connectTo(0);
        Statement indexing = connection.createStatement()) {
      connection.setAutoCommit(false);
      indexing.execute("lock rangefence.objects in share mode");

      for (int probe = 0; probe < 4; probe++) {
        reviewAndLook(inUse);
        reviewAndLook(inUse);
        assertThat(node.write("door", 2 + probe, "revoked")).isNotEqualTo(APPLIED);
        Servers.await(() -> primary.sql(waiting).equals("0"));
      }

      assertThat(problem()).isEmpty();
    }
  }

  @Test
  void healthNamesAStalledPrimaryUntilItCommitsAgain() throws IOException {
    long inUse = awaitTheStandby();
    promoteOnceCaughtUp();
    Servers.await(() -> reviewAndLook(inUse) != inUse || problem().contains(adviceToAdopt()));

    another = follow("another");

    Servers.await(() -> reviewAndLook(inUse) == inUse && problem().isEmpty());
    assertThat(node.write("door", 3, "revoked")).isEqualTo(APPLIED);
  }

  private String problem() {
    return node.store.gate().problem().orElse("");
  }

  /** Returns the instance, which is admitted. */
  private long awaitTheStandby() {
    name("*");
    Servers.await(() -> admit() instanceof Instance);
    node.admit();
    return node.instance().id();
  }

  private long reviewAndLook(long admitted) {
    node.store.review(admitted);
    return node.instance().id();
  }

  @Test
  void aServerThatIsCutOffStopsOnceTheClusterGoesOnFromABackup() throws IOException {
    try (LocalPostgres former = Servers.start(folder.resolve("former"));
        Node cutOff = new Node(former.url())) {
      cutOff.install(TOKEN);
      assertThat(cutOff.write("door", 1, "granted")).isEqualTo(APPLIED);
      cutOff.store.gate().trustRulingWhile(() -> false);
      former.backUpTo(folder.resolve("backup"), false);
      another = Servers.start(folder.resolve("backup"));
      try (Node leader = new Node(another.url())) {
        long restored = leader.instance().id();
        leader.await(s -> s.beginLife(restored, 9, new Token(9)));
      }

      assertThatThrownBy(() -> cutOff.read("door")).hasCauseInstanceOf(StoreUnavailable.class);
    }
  }

  @Test
  void controllersWithNoLevelTakeThePrimaryThatWasAdmittedLastOnceTheOtherIsStopped() {
    assertThat(admit()).isInstanceOf(Instance.class);
    promoteOnceCaughtUp();
    Sighting begun;
    try (Node leader = new Node(standby.url())) {
      long promoted = leader.instance().id();
      begun = leader.await(s -> s.beginLife(promoted, 9, new Token(9)));
    }

    try (Node empty = new Node(both())) {
      assertThat(empty.look()).isNotEqualTo(begun);
      Choice choice = choiceOf(empty);
      assertThat(choice.found()).isEqualTo(begun);
      assertThat(choice.ahead()).containsExactly(nameOf(primary));

      primary.close();
      assertThat(choiceOf(empty).ahead()).isEmpty();
    }
  }

  @Test
  void ofTwoPrimariesWithTheSameAdmissionARecoveryTakesTheOneWithMoreCommits() {
    assertThat(admit()).isInstanceOf(Instance.class);
    promoteOnceCaughtUp();
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);

    assertThatNothingDisputes(choiceAt(standbyFirst()), node.instance().id());
  }

  @Test
  void aRecoveryTakesNoPrimaryWhoseLifeWasGivenUp() {
    assertThat(admit()).isInstanceOf(Instance.class);
    promoteOnceCaughtUp();
    try (Node leader = new Node(standby.url())) {
      long promoted = leader.instance().id();
      leader.await(s -> s.beginLife(promoted, 9, new Token(9)));
    }
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);

    assertThat(choiceAt(standbyFirst()).ahead()).containsExactly(nameOf(primary));

    standby.close();
    Choice left = choiceAt(standbyFirst());
    assertThat(((Instance) left.found()).id()).isEqualTo(node.instance().id());
    assertThat(left.ahead()).isEmpty();
    assertThat(left.unheard()).containsOnlyKeys(nameOf(standby));
  }

  @Test
  void aRecoveryTakesNoPrimaryWithHigherCountsOfOtherCommits() {
    Instance successor = goOnWithLowerTokensThanTheFormerPrimaryHas();

    Choice choice = choiceAt(both());
    assertThat(((Instance) choice.found()).level().commitsBehind(successor.level())).isZero();
    assertThat(choice.ahead()).containsExactly(nameOf(standby));
  }

  @Test
  void workingControllersPassOverAPrimaryWithHigherCountsOfOtherCommits() {
    Instance successor = goOnWithLowerTokensThanTheFormerPrimaryHas();
    assertThat(objectionTo(successor.level())).isNotNull();

    node.store.gate().follow(new Ruling.Open(successor.id(), successor.level()));
    Servers.await(() -> node.look().equals(successor));
    assertThat(node.read("door")).isEqualTo("revoked");
  }

  @Test
  void workingControllersPassOverAFormerPrimaryThatOnlyAnEarlierReleaseHasUsed() {
    CommitLevel wanted = goOnWithLowerTokensThanTheFormerPrimaryHas().level();
    forgetAdmissions();
    node.close();
    node = new Node(primary.url()); // Or it would turn to the successor.

    assertThat(objectionTo(wanted)).isNotNull();
  }

  @Test
  void aDatabaseWithNoRecordOfItsAdmissionsIsRefusedEvenInItsSuccessorsLife() {
    admitAs(90);
    forgetAdmissions();

    assertThat(objectionTo(CommitLevel.of(0, 0, 9))).isNotNull();
  }

  /** Releases up to 0.3.1 kept no record, so the counts before their last are unknown. */
  @Test
  void aDatabaseHasEachCountThatItsAdmissionsHaveHadAndNoOther() {
    admitAs(10);
    admitAs(20);
    forgetAdmissions();
    primary.sql( // As a leader of release 0.4.1 does once it sees a further standby.
        "set rangefence.guarded = yes;"
            + " insert into rangefence.slots values (-1, rangefence.take_slot(0, 1, 1) / 32 - 1)");
    assertThat(node.instance().level().lastAdmission()).isEqualTo(21);
    admitAs(30);
    admitAs(40);

    assertThat(LongStream.of(10, 20, 21, 22, 30, 39, 40, 41).boxed())
        .filteredOn(count -> objectionTo(CommitLevel.of(0, 0, count)) == null)
        .containsExactly(20L, 21L, 30L, 40L);
  }

  @Test
  void aCopyAccountsForNoCommitWhoseCountAnotherTookUntilItIsGivenUp() {
    admitAs(10);
    CommitLevel shared = node.instance().level();
    promoteOnceCaughtUp();
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
    CommitLevel lost = node.instance().level();
    admitAs(20);
    CommitLevel foreign = shared.withLastAdmission(20);

    try (Node leader = new Node(standby.url())) {
      long copy = leader.instance().id();
      leader.await(s -> s.admit(copy, 0, new Token(90)));
      assertThat(leader.write("window", 2, "granted")).isEqualTo(APPLIED);
      assertThat(leader.instance().level().covers(lost)).isTrue();
      List<CommitLevel> levels = List.of(shared, lost, foreign);
      Predicate<CommitLevel> accounted = level -> leader.await(s -> s.accountsFor(copy, level));
      assertThat(levels).filteredOn(accounted).containsExactly(shared);

      leader.await(s -> s.giveUp(copy, lost).thenApply(_ -> true));
      assertThat(levels).filteredOn(accounted).containsExactly(shared, lost);
    }
  }

  @Test
  void aRecoveryThatEndsAfterItsAdmissionLeavesTokensThatTheNextOneGoesPast() {
    long instance = node.instance().id();

    node.await(s -> s.admitBefore(instance, 0, new Token(90)));

    assertThat(node.instance().level().lastAdmission()).isEqualTo(90);
    assertThat(node.<Token>await(RestorableStore::highestToken)).isEqualTo(new Token(89));
  }

  @Test
  void aRecoveryThatCouldNotFenceAReadOnlyDatabaseLeavesNothing() {
    Instance before = node.instance();
    primary.sql("alter database postgres set default_transaction_read_only = on");

    try (Node leader = new Node(both())) {
      assertThat(leader.<Sighting>await(s -> s.admitBefore(before.id(), 0, new Token(90))))
          .isInstanceOf(Sighting.Unreachable.class);
    }

    assertThat(node.instance()).isEqualTo(before);
  }

  @Test
  void aStandbyIsAskedAlsoIfTransactionsAreSerializableByDefault() {
    awaitReplay();
    String url = both() + "&options=-c%20default_transaction_isolation=serializable";

    assertThat(choiceAt(url).unheard()).isEmpty();
  }

  private void forgetAdmissions() {
    primary.sql("set rangefence.guarded = yes; delete from rangefence.slots where slot = -1");
  }

  private void admitAs(long token) {
    long instance = node.instance().id();
    assertThat(node.<Sighting>await(s -> s.admit(instance, 0, new Token(token))))
        .isInstanceOf(Instance.class);
  }

  private @Nullable String objectionTo(CommitLevel wanted) {
    Sighting seen = node.look();
    return node.<Sighting>await(s -> s.compare(seen, wanted)).inLifeOf(wanted).objection(wanted);
  }

  private Instance goOnWithLowerTokensThanTheFormerPrimaryHas() {
    promoteOnceCaughtUp();
    assertThat(node.write("window", 2, "granted")).isEqualTo(APPLIED);
    long former = node.instance().id();
    node.await(s -> s.beginLife(former, 90, new Token(90)));
    try (Node leader = new Node(standby.url())) {
      assertThat(leader.write("door", 2, "revoked")).isEqualTo(APPLIED);
      long restored = leader.instance().id();
      return (Instance) leader.await(s -> s.beginLife(restored, 9, new Token(9)));
    }
  }

  @Test
  void aRecoveryTakesAPromotedHostOnlyOnceItIsAdopted() {
    promoteOnceCaughtUp();
    assertThat(choiceAt(both()).name()).isEqualTo(nameOf(primary));
    assertThat(choiceAt(standbyFirst()).name()).isEqualTo(nameOf(primary));

    adopt(nameOf(standby));

    assertThat(choiceAt(both()).name()).isEqualTo(nameOf(standby));
    assertThat(choiceAt(standbyFirst()).name()).isEqualTo(nameOf(standby));
  }

  @Test
  @ExpectedToFail(
      value = "nothing shows that its extra commit was never acknowledged",
      withExceptions = AssertionError.class)
  void aRecoveryTakesThePromotedHostThoughTheOtherHasAnUnconfirmedCommit() {
    name("*");
    promoteOnceCaughtUp();
    primary.sql(
        "set synchronous_commit = local; set rangefence.guarded = yes;"
            + " select rangefence.take_slot(1, 27, 1)");

    assertThat(choiceAt(both()).name()).isEqualTo(nameOf(standby));
  }

  @Test
  void aRecoveryLearnsThatTheFormerPrimaryTakesNoCommit() {
    name("*");
    assertThat(choiceAt(both()).stalled()).isFalse();
    promoteOnceCaughtUp();
    primary.sql(
        "set synchronous_commit = local; set rangefence.guarded = yes;"
            + " select rangefence.take_slot(1, 27, 1)");
    Servers.await(() -> primary.sql("select count(*) from pg_stat_replication").equals("0"));

    Choice choice = choiceAt(both());
    assertThat(choice.name()).isEqualTo(nameOf(primary));
    assertThat(choice.stalled()).isTrue();
  }

  @Test
  void aRecoveryTakesNoPrimaryWhoseStandbyHasMore() throws IOException {
    primary.backUpTo(folder.resolve("backup"), false);
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
    awaitReplay();
    try (Node empty = new Node(standbyFirst())) {
      Servers.await(() -> choiceOf(empty).ahead().isEmpty());
      assertThatNothingDisputes(choiceOf(empty), node.instance().id());
    }

    primary.close();
    primary = LocalPostgres.start(folder.resolve("backup"), primary.port(), List.of());

    assertThat(choiceAt(both()).ahead()).containsExactly(nameOf(standby));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveryTakesNoPrimaryWhoseStandbyHasYetToReplayMore(boolean restarted) throws IOException {
    primary.backUpTo(folder.resolve("backup"), false);
    awaitReplay();
    standby.sql("checkpoint"); // Or a restart would take it back to before the tables.
    delayReplay("1h");
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
    String written = primary.sql("select pg_current_wal_flush_lsn()");
    Servers.await(
        () -> standby.sql("select pg_last_wal_receive_lsn() >= '" + written + "'").equals("t"));

    primary.close();
    primary = LocalPostgres.start(folder.resolve("backup"), primary.port(), List.of());
    if (restarted) {
      standby.close(); // It then no longer says what it has received.
      standby = Servers.start(folder.resolve("standby"), "recovery_min_apply_delay=1h");
    }
    assertThat(standby.sql("select count(*) from rangefence.objects where value = 'revoked'"))
        .isEqualTo("0");

    try (Node empty = new Node(both())) {
      for (int look = 0; look < 3; look++) {
        assertThat(choiceOf(empty).ahead()).containsExactly(nameOf(standby));
      }
    }
  }

  @Test
  void aDelayedStandbyHoldsThemUpOnlyUntilItHasReplayedOneCommitThatIsNotCounted() {
    awaitReplay();
    delayReplay("1h");
    CommitLevel before = node.instance().level();
    try (Node empty = new Node(both())) {
      assertThat(choiceOf(empty).ahead()).containsExactly(nameOf(standby));
      assertThat(choiceOf(empty).ahead()).containsExactly(nameOf(standby));

      delayReplay("0");
      awaitReplay();
      delayReplay("1h");
      assertThatNothingDisputes(choiceOf(empty), node.instance().id());
      assertThatNothingDisputes(choiceOf(empty), node.instance().id());
    }
    assertThat(node.instance().level()).isEqualTo(before);
    assertThat(choiceAt(both()).ahead()).as("the next recovery").containsExactly(nameOf(standby));
  }

  private void delayReplay(String delay) {
    standby.sql("alter system set recovery_min_apply_delay = '" + delay + "'");
    standby.sql("select pg_reload_conf()");
    Servers.await(() -> standby.sql("show recovery_min_apply_delay").equals(delay));
  }

  @Test
  void aRecoveryMissesAPrimaryThatIsDownWhetherOrNotItIsNamed() {
    assertThat(admit()).isInstanceOf(Instance.class);
    promoteOnceCaughtUp();
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
    primary.close();

    adopt(nameOf(standby));

    assertThat(choiceAt(both()).unheard()).containsOnlyKeys(nameOf(primary));
    assertThat(choiceAt(standby.url()).unheard()).containsOnlyKeys("a standby or former primary");

    standby.sql("set rangefence.guarded = yes; update rangefence.meta set had_standby = false");
    assertThat(choiceAt(standby.url()).unheard()).isEmpty();
  }

  @Test
  void noTablesAreCreatedOnAnEmptyPrimaryWhileAnotherHostMayHaveThem() throws IOException {
    another = Servers.start(folder.resolve("empty"));
    String emptyFirst = standby.url().replace("//", "//" + nameOf(another) + ",");
    awaitReplay();
    assertThatThrownBy(() -> new Node(emptyFirst).close())
        .hasMessageContainingAll(nameOf(standby), "it is a standby");

    standby.promote();
    try (Node controller = new Node(emptyFirst)) {
      assertThat(controller.read("door")).isEqualTo("granted");
    }

    standby.close();
    assertThatThrownBy(() -> new Node(emptyFirst).close()).hasMessageContaining(nameOf(standby));
    assertThat(another.sql("select to_regnamespace('rangefence') is null")).isEqualTo("t");
  }

  private void promoteOnceCaughtUp() {
    awaitReplay();
    standby.promote();
  }

  private void awaitReplay() {
    String written = primary.sql("select pg_current_wal_flush_lsn()");
    Servers.await(
        () -> standby.sql("select pg_last_wal_replay_lsn() >= '" + written + "'").equals("t"));
  }

  private static Choice choiceAt(String url) {
    try (Node empty = new Node(url)) {
      return choiceOf(empty);
    }
  }

  private static Choice choiceOf(Node empty) {
    Choice choice = empty.await(RestorableStore::lookAtLatest);
    while (choice.found() instanceof Sighting.Unreachable) {
      choice = empty.await(RestorableStore::lookAtLatest);
    }
    return choice;
  }

  private static void assertThatNothingDisputes(Choice choice, long instance) {
    assertThat(((Instance) choice.found()).id()).as("the instance taken").isEqualTo(instance);
    assertThat(choice.ahead()).isEmpty();
    assertThat(choice.unheard()).isEmpty();
  }

  private static String nameOf(LocalPostgres server) {
    return "127.0.0.1:" + server.port();
  }

  private String standbyFirst() {
    return standby.url().replace("/postgres?", ",127.0.0.1:" + primary.port() + "/postgres?");
  }

  @Test
  void aLifeThatWasNeverAdmittedEntersNoLevelAndIsPassedOver() {
    promoteOnceCaughtUp();
    try (Node leader = new Node(standby.url())) {
      long promoted = leader.instance().id();
      assertThat(leader.<Sighting>await(s -> s.beginLife(promoted, 9, TOKEN.next())))
          .isInstanceOf(Instance.class);
    }
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
    Instance inUse = node.instance();

    try (Node restarted = new Node(standbyFirst())) {
      restarted.store.gate().follow(new Ruling.Open(inUse.id(), inUse.level()));

      assertThat(restarted.store.gate().level()).isEqualTo(inUse.level());
      Servers.await(() -> restarted.instance().id() == inUse.id());
    }
  }

  @Test
  void anyChangeToTheStandbysThatAreAwaitedNeedsAnAdmission() {
    name("FIRST 2 (walreceiver, other)");
    node.admit();
    name("walreceiver");

    assertThat(node.write("door", 2, "revoked")).isNotEqualTo(APPLIED);
  }

  @Test
  void aLeaderThatIsFarOffSeesAWaitAtItsFirstTry() throws IOException, SQLException {
    name("*");
    long instance = node.instance().id();
    try (Relay far = new Relay(primary.port(), Duration.ofMillis(75))) {
      Hosts hosts =
          Connections.to(primary.url().replace(":" + primary.port(), ":" + far.port()), null);
      for (int leader = 0; leader < 2; leader++) {
        try (Connection watcher = hosts.getConnection()) {
          Standbys standbys = new Standbys(hosts);
          assertThatCode(() -> standbys.proveWait(watcher, instance)).doesNotThrowAnyException();
        }
      }
    }
  }

  @Test
  void aReleaseThatSkipsItsStandbyIsRefusedAlsoIfThatIsNamedLater() throws SQLException {
    name("*");
    Hosts hosts = Connections.to(primary.url(), null);
    try (Connection real = hosts.getConnection()) {
      Standbys standbys = new Standbys(hosts);
      DatabaseMetaData old =
          new PgDatabaseMetaData(real.unwrap(PgConnection.class)) {
            @Override
            public int getDatabaseMajorVersion() {
              return 15;
            }

            @Override
            public int getDatabaseMinorVersion() {
              return 12;
            }
          };
      Object watcher =
          Proxy.newProxyInstance(
              Thread.currentThread().getContextClassLoader(),
              new Class<?>[] {Connection.class},
              (_, method, arguments) ->
                  method.getName().equals("getMetaData") ? old : method.invoke(real, arguments));

      assertThatThrownBy(() -> standbys.proveWait((Connection) watcher, node.instance().id()))
          .hasMessageContaining("update it to 15.13");
    }
  }

  @Test
  void aStandbyThatIsNamedWhileTheCheckpointerIsBusyIsNotSkipped() throws Exception {
    String checkpointer =
        primary.sql("select pid from pg_stat_activity where backend_type = 'checkpointer'");
    signal("-STOP", checkpointer);
    try {
      name("*");
      assertThat(node.write("door", 2, "revoked")).isNotEqualTo(APPLIED);
      assertThat(admit().toString()).contains("do not wait");
    } finally {
      signal("-CONT", checkpointer);
    }
    Servers.await(() -> admit() instanceof Instance);
    node.admit();
    assertThat(node.write("door", 3, "revoked")).isEqualTo(APPLIED);
  }

  private LocalPostgres follow(String name) throws IOException {
    String count =
        "select count(*) from pg_stat_replication where application_name = 'walreceiver'";
    String before = primary.sql(count);
    primary.backUpTo(folder.resolve(name), true);
    LocalPostgres started = Servers.start(folder.resolve(name), primary.asPrimary());
    Servers.await(() -> !primary.sql(count).equals(before));
    return started;
  }

  private String both() {
    return primaryAnd(standby);
  }

  private String primaryAnd(LocalPostgres second) {
    return primary.url().replace("/postgres?", "," + nameOf(second) + "/postgres?");
  }

  private void name(String standbys) {
    primary.sql("alter system set synchronous_standby_names = '" + standbys + "'");
    primary.sql("select pg_reload_conf()");
    Servers.await(() -> primary.sql("show synchronous_standby_names").equals(standbys));
  }

  private Sighting admit() {
    long instance = node.instance().id();
    return node.await(s -> s.admit(instance, 0, TOKEN.next()));
  }

  private static boolean guardsStand(Node asker) {
    return asker.await(s -> s.isGuardedFor(HolderId.NOBODY, List.of(Interval.ALL)));
  }

  private static void signal(String which, String pid) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("kill", which, pid).start().waitFor()).isZero();
  }
}
