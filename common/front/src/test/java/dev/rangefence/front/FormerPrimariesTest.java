package dev.rangefence.front;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.time.Clock;
import dev.rangefence.net.internal.SystemClock;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.postgres.Primary;
import dev.rangefence.store.FrontedStore;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A standby is promoted, and the former primary may run on (F14 to F16). The servers' clock is
 * held, and the test plays their visits.
 */
final class FormerPrimariesTest extends Stage {
  private static final String FENCED = "rangefence front release";
  private static final String TWO_PRIMARIES = "each answer as the primary";
  private static final String GONE_ON = "the cluster has gone on to another";

  private volatile Duration time = Duration.ZERO;
  private volatile Duration suspended = Duration.ZERO;
  private final Clock held =
      new Clock() {
        @Override
        public long nanos() {
          return time.toNanos();
        }

        @Override
        public long wallMillis() {
          return time.plus(suspended).toMillis();
        }
      };

  private MemoryRegister register = new MemoryRegister(CLUSTER);
  private LocalPostgres standby;
  private MovingName name;

  @BeforeEach
  void addAStandby() throws Exception {
    rewrite("await_release", "since + 15", "since + 0");
    visit(serverAt(server.port()), server.port());
    standby = newStandby("");
    name = keep(new MovingName(server.port()));
  }

  private LocalPostgres newStandby(String suffix, String... settings) {
    server.backUpTo(folder.resolve(databaseName + suffix), true);
    return keep(start(databaseName + suffix, 1, settings));
  }

  private String urlAt(String user, int... ports) {
    String hosts = Arrays.stream(ports).mapToObj(port -> "127.0.0.1:" + port).collect(joining(","));
    return url(user).replace("127.0.0.1:" + server.port(), hosts);
  }

  private FrontedDatabase serverAt(int... ports) {
    FrontedDatabase started = keep(new FrontedDatabase(urlAt("owner", ports), false, held));
    started.succession().use(register);
    return started;
  }

  private void visit(FrontedDatabase visitor, int... ports) throws InterruptedException {
    for (int port : ports) {
      visitor.succession().visit("127.0.0.1:" + port, this::pass);
    }
  }

  /** Each of its sessions is then with the present primary. */
  private void warmUp(int... ports) throws InterruptedException {
    cache = serverAt(ports);
    visit(cache, ports);
    assertThat(standing().generation()).isNotZero();
    for (int i = 0; i < 40; i++) {
      assertThat(read("acl/1")).contains("read");
    }
  }

  private Session at(LocalPostgres database) throws SQLException {
    Session session =
        keep(new Session(Primary.at(urlAt("rangefence", database.port()), false), false));
    session.run("reset all");
    return session;
  }

  private void assertFenced(LocalPostgres database, String change) {
    assertThatThrownBy(() -> at(database).run(change)).hasMessageContaining(FENCED);
  }

  private static boolean isReleased(Session session) throws SQLException {
    return session
        .text("select 1 from rangefence_front.released where last_value = ?", session.sight().run())
        .isPresent();
  }

  /** The first try asks for the release, and the visit grants it. */
  private void promoteAndRevoke(FrontedDatabase visitor, int port) throws Exception {
    standby.promote();
    assertFenced(standby, REVOKE);
    visit(visitor, port);
    at(standby).run(REVOKE);
  }

  private void pass(Duration some) {
    time = time.plus(some);
  }

  /** The first request finds that its session is with a former primary. */
  private void assertFollows(String privilege) {
    cache.lease(CLUSTER).exceptionally(_ -> null).join();
    standing();
    assertThat(read("acl/1")).contains(privilege);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REVOKE,
        "delete from grants where securable = 99",
        "insert into grants values (null)",
        "truncate grants",
        "alter table grants alter privilege type text using 'none'",
        "drop table grants"
      })
  void aSuccessorThatIsOutOfReachTakesNoWrite(String change) throws Exception {
    warmUp(server.port());
    standby.promote();
    assertFenced(standby, change);
    assertThat(standing().generation()).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select rangefence_front.pause('acl')",
        "alter table grants disable trigger user",
        "alter table grants set unlogged"
      })
  void aTableThatIsReadFromTheDatabaseIsFencedToo(String cause) throws Exception {
    owner.run(cause);
    reopen();
    standby.close();
    standby = newStandby("paused");
    standby.promote();
    assertFenced(standby, REVOKE);
    assertFenced(standby, "alter table grants alter privilege type text using 'none'");
  }

  @Test
  @ExpectedToFail(
      value = "a table with no trigger runs none of our code, and is read from the database",
      withExceptions = AssertionError.class)
  void aTableThatWasMadeAnewIsFencedToo() throws Exception {
    owner.run(
        "create table next (like grants); drop table grants; alter table next rename to grants");
    standby.close();
    standby = newStandby("anew");
    standby.promote();
    assertFenced(standby, REVOKE);
  }

  @Test
  void aDatabaseThatIsSetUpBesideThePrimaryWaitsForItsRelease() throws Exception {
    admin.introduce(register, SystemClock.INSTANCE);
    assertThat(isReleased(owner)).isTrue();
    startAfresh();
    owner.run("create table grants(securable int, grantee text, privilege text)");
    setUp();
    rewrite("await_release", "since + 15", "since + 0");
    addAcl();
    admin.introduce(register, SystemClock.INSTANCE);
    assertFenced(server, REVOKE);
    visit(serverAt(server.port()), server.port());
    owner.run(REVOKE);
  }

  @Test
  void aPartitionThatIsAddedDuringAPauseIsFencedToo() throws Exception {
    owner.run("create table parts(id int) partition by list (id)");
    addAllColumns("parts", "parts", List.of("id"));
    admin.pause("parts");
    reopen();
    owner.run("create table part partition of parts default");
    standby.close();
    standby = newStandby("parts");
    standby.promote();
    assertFenced(standby, "delete from part");
    assertFenced(standby, "drop table part");
  }

  @Test
  @ExpectedToFail(value = "COMMIT PREPARED fires no trigger", withExceptions = AssertionError.class)
  void aTransactionThatWasPreparedAtThePredecessorIsFencedToo() throws Exception {
    write(owner, "begin; " + REVOKE + "; prepare transaction '" + databaseName + "'");
    standby.close();
    standby = newStandby("prepared");
    owner.run("rollback prepared '" + databaseName + "'");
    standby.promote();
    assertFenced(standby, "commit prepared '" + databaseName + "'");
  }

  @Test
  void withNoTableFrontedNoDdlWaitsButTheLastRemoveDoes() throws Exception {
    standby.promote();
    assertFenced(standby, "select rangefence_front.remove('acl')");
    standby.close();
    admin.remove("acl");
    standby = newStandby("empty");
    standby.promote();
    at(standby).run("create type level as enum ('a'); alter type level rename to grade");
  }

  @Test
  void aWriterGivesUpItsConnectionIfTheDatabaseHasNoOther() throws Exception {
    standby.promote();
    Session writer = at(standby);
    assertThatThrownBy(() -> writer.run(REVOKE)).hasMessageStartingWith("ERROR");
    standby.sql("alter database " + databaseName + " connection limit 1");
    assertThatThrownBy(() -> writer.run(REVOKE)).hasMessageContainingAll("FATAL", FENCED);
  }

  @Test
  void otherTablesTakeWritesMeanwhile() throws Exception {
    standby.promote();
    Session session = at(standby);
    session.run("create table other(id int); insert into other values (1)");
    assertThat(session.text("select id from other")).contains("1");
  }

  @Test
  void setupDoesNotReleaseASuccessorNorFenceAPrimary() throws Exception {
    standby.promote();
    at(standby).run(Schemas.guardFor("owner"));
    assertThat(isReleased(at(standby))).isFalse();
    setUp();
    assertThat(isReleased(owner)).isTrue();
  }

  @Test
  void aWriterWaitsForTheReleaseAndNeedsNoCommand() throws Exception {
    warmUp(server.port(), standby.port());
    standby.promote();
    superuser = at(standby);
    owner = superuser;
    superuser.run("set rangefence_front.unfenced = on");
    rewrite("await_release", "since + 0", "since + 3600");
    CompletableFuture<Void> commit = begin(at(standby), REVOKE);
    await("pg_sequence_last_value('rangefence_front.wanted') # rangefence_front.this_run() < 2^40");
    visit(cache, standby.port());
    commit.join();
  }

  @Test
  void theReleaseComesOnlyOnceNoServerCanAnswerFromThePredecessor() throws Exception {
    warmUp(server.port());
    standby.promote();
    assertFenced(standby, REVOKE);
    Duration leased = time;
    serverAt(standby.port())
        .succession()
        .visit(
            "127.0.0.1:" + standby.port(),
            wait -> {
              assertFenced(standby, REVOKE);
              pass(wait);
            });
    assertThat(time.minus(leased)).isGreaterThan(FrontedStore.TERM);
    at(standby).run(REVOKE);
    assertThatThrownBy(() -> read("acl/1")).hasMessageContaining(GONE_ON);
    assertThatThrownBy(this::standing).hasMessageContaining(GONE_ON);
  }

  @Test
  void twoPrimariesGiveNoLeaseAndNoMissUntilOneHasGone() throws Exception {
    warmUp(name.port(), standby.port());
    promoteAndRevoke(cache, standby.port());
    assertThatThrownBy(this::standing).hasMessageContaining(TWO_PRIMARIES);
    assertThatThrownBy(() -> read("acl/2")).hasMessageContaining(TWO_PRIMARIES);

    name.moveTo(0);
    visit(cache, name.port());
    assertFollows("none");
  }

  @Test
  void aFailOverIsFollowedWithNoWriter() throws Exception {
    warmUp(name.port(), standby.port());
    name.moveTo(0);
    standby.promote();
    visit(cache, name.port(), standby.port());
    at(standby).run(REVOKE);
    assertFollows("none");
  }

  @Test
  void aNameThatMovesIsFollowedAndItsFormerPrimaryTakesNoMoreWrites() throws Exception {
    warmUp(name.port());
    name.moveTo(standby.port());
    standby.promote();
    register.setReachable(false);
    visit(cache, name.port());
    register.setReachable(true);
    assertThatThrownBy(this::standing).hasMessageContaining("another primary");
    visit(cache, name.port());
    at(standby).run(REVOKE);
    assertFollows("none");
    assertFenced(server, REVOKE);

    name.moveTo(server.port());
    visit(cache, name.port());
    assertFenced(server, REVOKE);
    assertThat(read("acl/1")).contains("none");
  }

  /** The lease's thread may be held up for much longer than a reader is. */
  @Test
  void aMissThatAFrozenPrimaryAnswersOnceItThawsFails() throws Exception {
    warmUp(name.port());
    name.freeze();
    promoteAndRevoke(serverAt(standby.port()), standby.port());
    var miss = cache.fill(Key.of("sql/acl/1"));
    var snapshot = cache.readTogether(List.of(Key.of("sql/acl/1")));
    name.thaw();
    assertThatThrownBy(miss::join).hasMessageContaining(GONE_ON);
    assertThatThrownBy(snapshot::join).hasMessageContaining(GONE_ON);
  }

  @Test
  void aSuspendedMachineAsksAgainBeforeItsFirstMiss() throws Exception {
    warmUp(server.port());
    Duration before = time;
    promoteAndRevoke(serverAt(standby.port()), standby.port());
    suspended = time.minus(before);
    time = before;
    assertThatThrownBy(() -> read("acl/1")).hasMessageContaining(GONE_ON);
  }

  @Test
  void aServerThatCannotReadTheRecordAnswersForOneTermAtMost() throws Exception {
    warmUp(server.port());
    register.setReachable(false);
    pass(FrontedStore.USABLE_TERM);
    assertThatThrownBy(() -> read("acl/1")).hasMessageContaining("out of reach");
    assertThatThrownBy(this::standing).hasMessageContaining("out of reach");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartedServerDoesNotUseARestartedFormerPrimary(boolean keepsTheTimeline)
      throws Exception {
    warmUp(server.port(), standby.port());
    if (keepsTheTimeline) {
      standby.close();
      Files.delete(folder.resolve(databaseName + "/data/standby.signal"));
      standby = keep(start(databaseName, 1));
    } else {
      standby.promote();
    }
    assertFenced(standby, REVOKE);
    visit(cache, standby.port());
    at(standby).run(REVOKE);
    standby.close();
    restartThePrimary();

    cache = serverAt(server.port(), standby.port());
    assertFenced(server, REVOKE);
    visit(cache, server.port(), standby.port(), server.port());
    assertThatThrownBy(this::standing).hasMessageContaining(GONE_ON);
    assertThatThrownBy(() -> read("acl/1")).hasMessageContaining(GONE_ON);

    standby = keep(start(databaseName, 1));
    visit(cache, standby.port());
    assertFollows("none");
    assertFenced(server, REVOKE);
  }

  private void restartThePrimary() {
    server.sql("checkpoint");
    server.close();
    server = start("primary", 0);
  }

  @Test
  void aPrimaryThatRestartsAgainBeforeItsReleaseIsStillFollowed() throws Exception {
    cache = serverAt(server.port());
    for (int restart = 0; restart < 3; restart++) {
      restartThePrimary();
      assertThatThrownBy(() ->
              cache
                  .succession()
                  .visit(
                      "127.0.0.1:" + server.port(),
                      _ -> {
                        throw new InterruptedException();
                      }))
          .isInstanceOf(InterruptedException.class);
    }
    visit(cache, server.port());
    at(server).run(REVOKE);
    assertFollows("none");
  }

  @Test
  void aNewServerWaitsForTheHostOfThePredecessor() throws Exception {
    warmUp(server.port(), standby.port());
    promoteAndRevoke(cache, standby.port());
    cache = serverAt(standby.port(), server.port());
    assertThatThrownBy(this::standing).hasMessageContaining("has yet to answer");
  }

  @Test
  void aStandbyThatIsDownCostsNoLease() throws Exception {
    standby.close();
    warmUp(server.port(), standby.port());
    assertThat(cache.warning()).isEmpty();
  }

  @Test
  void aStandbyWhoseLoginFailsInTheDriverIsReported() throws Exception {
    standby.close();
    Files.writeString(
        folder.resolve(databaseName + "/data/pg_hba.conf"), "host all all all scram-sha-256");
    keep(start(databaseName, 1));
    warmUp(server.port(), standby.port());
    assertThat(cache.warning().orElseThrow()).contains("no login at 127.0.0.1:" + standby.port());
  }

  /** It stands for any refusal, such as that of a server with no free connection. */
  private void refuseLogins() {
    server.sql("alter database " + databaseName + " connection limit 0");
  }

  @Test
  void aPrimaryThatRefusesLoginsStillGivesLeasesAndMisses() throws Exception {
    warmUp(server.port(), standby.port());
    refuseLogins();
    visit(cache, server.port());
    pass(FrontedStore.TERM);
    assertThat(standing().generation()).isNotZero();
    superuser.run("begin; lock table grants");
    var first = cache.fill(Key.of("sql/acl/1"));
    await("exists (select from pg_locks where not granted)");
    var second = cache.peek(Key.of("sql/acl/2"));
    superuser.run("commit");
    assertThat(first.join().value().toUtf8()).contains("alice");
    assertThat(second.join().value().toUtf8()).contains("bob");
  }

  @Test
  void aDrillThatWritesNothingLeavesThePrimaryAsItWas() throws Exception {
    warmUp(server.port(), standby.port());
    standby.promote();
    visit(cache, standby.port());
    assertThatThrownBy(this::standing).hasMessageContaining(TWO_PRIMARIES);
    standby.close();
    visit(cache, standby.port());
    assertThat(standing().generation()).isNotZero();
  }

  @Test
  void readsReturnOnceADrillsHostIsAStandbyAgainThoughTransactionsAreSerializable()
      throws Exception {
    warmUp(server.port(), standby.port());
    promoteAndRevoke(cache, standby.port());
    standby.close();
    visit(cache, standby.port(), server.port());
    assertThatThrownBy(this::standing).hasMessageContaining(GONE_ON);
    newStandby("again", "default_transaction_isolation=serializable");
    visit(cache, standby.port(), server.port());
    assertFollows("read");
  }

  @Test
  void theCommandMovesAClusterThatCannotReachTheSuccessor() throws Exception {
    warmUp(server.port());
    standby.promote();
    assertThatThrownBy(() ->
            keep(new FrontAdmin(urlAt("owner", server.port(), standby.port())))
                .release(register, SystemClock.INSTANCE))
        .hasMessageContaining(TWO_PRIMARIES);
    keep(new FrontAdmin(urlAt("owner", standby.port()))).release(register, SystemClock.INSTANCE);
    at(standby).run(REVOKE);
    assertThatThrownBy(this::standing).hasMessageContaining(GONE_ON);

    admin.release(register, SystemClock.INSTANCE);
    assertFollows("read");
  }

  @Test
  void aSuccessorThatWasReleasedWhileTheClusterWasDownIsFollowed() throws Exception {
    standby.promote();
    keep(new FrontAdmin(urlAt("owner", standby.port()))).releaseWithoutCluster();
    at(standby).run(REVOKE);
    cache = serverAt(standby.port());
    visit(cache, standby.port());
    assertFollows("none");
  }

  @Test
  void aClusterThatHasLostItsRecordReadsNothingUntilItIsTold() throws Exception {
    register = new MemoryRegister(CLUSTER);
    cache = serverAt(server.port());
    visit(cache, server.port());
    assertThatThrownBy(this::standing).hasMessageContaining("lost its record");
    admin.release(register, SystemClock.INSTANCE);
    assertFollows("read");
  }

  @Test
  void aNewClusterTakesOverOnlyByCommandAndOnceNoRelaySitsThere() throws Exception {
    warmUp(server.port());
    register = new MemoryRegister(new ClusterId(2, 78));
    FrontedDatabase second = serverAt(server.port());
    admin.introduce(register, SystemClock.INSTANCE);
    visit(second, server.port());
    assertThatThrownBy(second.fill(Key.of("sql/acl/1"))::join)
        .hasMessageContaining("another cluster");

    relay.close();
    await("not exists (select from pg_locks where classid = 1380339201)");
    visit(second, server.port());
    assertThat(register.read().join().value()).isNull();
    admin.introduce(register, SystemClock.INSTANCE);
    visit(second, server.port());
    assertThat(second.fill(Key.of("sql/acl/1")).join().value().toUtf8()).contains("alice");
    visit(cache, server.port());
    assertThatThrownBy(this::standing).hasMessageContaining("another cluster");
  }

  @Test
  void twoNamesOfOnePrimaryAreOnePrimary() throws Exception {
    warmUp(server.port(), name.port());
  }
}
