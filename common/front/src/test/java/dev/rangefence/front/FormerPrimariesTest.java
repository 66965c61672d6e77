package dev.rangefence.front;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Key;
import dev.rangefence.core.time.Clock;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.postgres.Primary;
import dev.rangefence.store.FrontedStore;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A standby is promoted, and the former primary runs on (F14). The servers' clock is held. */
final class FormerPrimariesTest extends Stage {
  private static final Duration RENEWAL = Duration.ofMillis(400);

  private volatile Duration time = Duration.ZERO;
  private volatile Duration suspended = Duration.ZERO;
  private LocalPostgres standby;
  private MovingName name;

  @BeforeEach
  void addAStandby() throws IOException {
    server.backUpTo(folder.resolve(databaseName), true);
    standby = keep(start(databaseName, 1));
    name = keep(new MovingName(server.port()));
  }

  private FrontedDatabase serverAt(int... ports) {
    String hosts = Arrays.stream(ports).mapToObj(port -> "127.0.0.1:" + port).collect(joining(","));
    Clock held =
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
    return keep(
        new FrontedDatabase(
            url("owner").replace("127.0.0.1:" + server.port(), hosts), false, held));
  }

  /** Each of its sessions is then with the present primary. */
  private void warmUp(int... ports) {
    cache = serverAt(ports);
    assertThat(standing().generation()).isNotZero();
    for (int i = 0; i < 40; i++) {
      assertThat(read("acl/1")).contains("read");
    }
  }

  private Session promoteAndRevoke() throws SQLException {
    standby.promote();
    String there = url("rangefence").replace(":" + server.port(), ":" + standby.port());
    Session session = keep(new Session(Primary.at(there, false), false));
    session.run("reset all; " + REVOKE);
    pass(RENEWAL);
    return session;
  }

  private void pass(Duration some) {
    time = time.plus(some);
  }

  @Test
  void twoPrimariesGiveNoLeaseAndNoMissUntilOneHasGone() throws Exception {
    warmUp(name.port(), standby.port());
    promoteAndRevoke();
    String both = "127.0.0.1:%d and 127.0.0.1:%d".formatted(name.port(), standby.port());
    assertThatThrownBy(this::standing).hasMessageContaining(both);
    assertThatThrownBy(() -> read("acl/2")).hasMessageContaining(both);

    name.moveTo(0);
    standing();
    assertThat(read("acl/1")).contains("none");
  }

  @Test
  void leasesReadsAndTheRelayFollowANameThatMoves() throws Exception {
    warmUp(name.port());
    relay.close();
    String seated = "exists (select from pg_locks where classid = 1380339201)";
    await("not " + seated);
    cache.relayTo(this);
    await(seated);
    Session successor = promoteAndRevoke();
    name.moveTo(standby.port());
    assertThatThrownBy(this::standing).hasMessageContaining("another primary");
    standing();
    assertThat(read("acl/1")).contains("none");

    superuser = successor;
    superuser.run("set statement_timeout = '8s'");
    await("exists (select from rangefence_front.sealed_opening)");
    assertThat(standing().kept()).containsExactly("acl");
  }

  /** The lease's thread may be held up for much longer than a reader is. */
  @Test
  void aMissThatAFrozenPrimaryAnswersOnceItThawsFails() throws Exception {
    warmUp(name.port(), standby.port());
    name.freeze();
    promoteAndRevoke();
    pass(FrontedStore.TERM);
    var miss = cache.fill(Key.of("sql/acl/1"));
    var snapshot = cache.readTogether(List.of(Key.of("sql/acl/1")));
    name.thaw();
    assertThatThrownBy(miss::join).hasMessageContaining("each answer as the primary");
    assertThatThrownBy(snapshot::join).hasMessageContaining("each answer as the primary");
  }

  @Test
  void aSuspendedMachineAsksAgainBeforeItsFirstMiss() throws Exception {
    warmUp(name.port());
    promoteAndRevoke();
    name.moveTo(standby.port());
    suspended = FrontedStore.TERM;
    assertThatThrownBy(() -> read("acl/1")).hasMessageContaining("another primary");
  }

  @Test
  void theFormerPrimaryIsNotUsedWhileItsSuccessorIsDown() throws Exception {
    warmUp(server.port(), standby.port());
    promoteAndRevoke();
    assertThatThrownBy(this::standing).hasMessageContaining("each answer as the primary");
    standby.close();
    assertThatThrownBy(this::standing).hasMessageContaining("was promoted after it");
    assertThatThrownBy(() -> read("acl/1")).hasMessageContaining("was promoted after it");
  }

  @Test
  void aStandbyThatIsSilentOrDownCostsNoLease() {
    name.moveTo(standby.port());
    warmUp(server.port(), name.port());
    name.freeze();
    pass(RENEWAL);
    assertThat(standing().generation()).isNotZero();
    standby.close();
    name.thaw();
    pass(RENEWAL);
    assertThat(standing().generation()).isNotZero();
  }

  @Test
  void aSuccessorWhoseLoginsAreSlowVoidsTheLeaseThatRuns() throws Exception {
    name.moveTo(standby.port());
    warmUp(server.port(), name.port());
    awaitAKeptSessionAtTheStandby();
    name.holdLogins();
    promoteAndRevoke();
    cache.lease(CLUSTER).exceptionally(_ -> null).join();
    for (int tries = 0; tries < 400 && !cache.isSuperseded(); tries++) {
      Thread.sleep(10);
    }
    assertThat(cache.isSuperseded()).isTrue();
    assertThatThrownBy(() -> read("acl/1")).hasMessageContaining("each answer as the primary");
    assertThatThrownBy(this::standing).hasMessageContaining("each answer as the primary");
  }

  /** A host is asked again only once it has answered. */
  private void awaitAKeptSessionAtTheStandby() {
    for (int before = name.logins(); name.logins() == before; ) {
      pass(RENEWAL);
      standing();
    }
  }

  @Test
  @ExpectedToFail(
      value = "it looks like a standby that has died, which must not stop reads",
      withExceptions = AssertionError.class)
  void aSuccessorThatIsOutOfReachEndsTheLeases() throws Exception {
    name.moveTo(standby.port());
    warmUp(server.port(), name.port());
    name.freeze();
    promoteAndRevoke();
    pass(FrontedStore.TERM);
    assertThatThrownBy(this::standing).isInstanceOf(CompletionException.class);
  }

  /** It stands for any refusal, such as that of a server with no free connection. */
  private void refuseLogins(LocalPostgres at) {
    at.sql("alter database " + databaseName + " connection limit 0");
  }

  @Test
  void aPrimaryThatRefusesLoginsStillGivesLeases() {
    warmUp(server.port(), standby.port());
    refuseLogins(server);
    pass(FrontedStore.TERM);
    assertThat(standing().generation()).isNotZero();
  }

  @Test
  void aSuccessorThatRefusesLoginsIsNoticed() throws Exception {
    warmUp(server.port(), standby.port());
    promoteAndRevoke();
    refuseLogins(standby);
    assertThatThrownBy(this::standing).hasMessageContaining("each answer as the primary");
    cache = serverAt(server.port(), standby.port());
    assertThatThrownBy(this::standing).hasMessageContaining("may be a primary too");
  }

  @Test
  void aNameThatMovesToASuccessorThatRefusesLoginsIsNoticed() throws Exception {
    warmUp(name.port());
    promoteAndRevoke();
    refuseLogins(standby);
    name.moveTo(standby.port());
    assertThatThrownBy(this::standing).hasMessageContaining("too many connections");
    assertThatThrownBy(() -> read("acl/1")).hasMessageContaining("too many connections");
  }

  @Test
  void readsReturnOnceADrillsHostIsAStandbyAgainThoughTransactionsAreSerializable()
      throws Exception {
    name.moveTo(standby.port());
    warmUp(server.port(), name.port());
    promoteAndRevoke();
    assertThatThrownBy(this::standing).hasMessageContaining("each answer as the primary");
    standby.close();
    server.backUpTo(folder.resolve(databaseName + "again"), true);
    keep(start(databaseName + "again", 1, "default_transaction_isolation=serializable"));
    assertThat(standing().generation()).isNotZero();
  }

  @Test
  void twoNamesOfOnePrimaryAreOnePrimary() {
    warmUp(server.port(), name.port());
  }

  private List<FrontedDatabase> serversThatShare(int count) {
    List<FrontedDatabase> all = Stream.generate(() -> serverAt(name.port())).limit(count).toList();
    all.forEach(each -> each.lease(CLUSTER).join());
    return all;
  }

  @Test
  void twentyServersShareAboutOneLoginForEachRenewal() {
    List<FrontedDatabase> all = serversThatShare(20);
    int before = name.logins();
    for (int round = 0; round < 10; round++) {
      pass(RENEWAL);
      all.forEach(each -> assertThat(each.lease(CLUSTER).join().generation()).isNotZero());
    }
    assertThat(name.logins() - before).isBetween(9, 11);
  }

  @Test
  void noLeaseThatRestsOnAnothersLoginOutlastsThatLoginByATerm() throws Exception {
    List<FrontedDatabase> all = serversThatShare(3);
    promoteAndRevoke();
    name.moveTo(standby.port());
    for (FrontedDatabase each : all.subList(0, 2)) {
      assertThat(each.lease(CLUSTER).join().age()).isEqualTo(RENEWAL);
    }
    for (FrontedDatabase each : all) {
      assertThatThrownBy(each.lease(CLUSTER)::join).isInstanceOf(CompletionException.class);
    }
  }

  @Test
  void theWordOfAnotherRoleDoesNotCount() throws Exception {
    warmUp(name.port());
    promoteAndRevoke();
    name.moveTo(standby.port());
    login("writer")
        .run(
            """
            select set_config('application_name', replace(application_name, '-', '+'), false)
            from pg_stat_activity where application_name like '% ok' and datname = current_database()
            """);
    assertThatThrownBy(this::standing).hasMessageContaining("another primary");
  }
}
