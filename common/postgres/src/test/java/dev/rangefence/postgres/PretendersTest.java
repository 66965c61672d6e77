package dev.rangefence.postgres;

import static dev.rangefence.postgres.Node.APPLIED;
import static dev.rangefence.postgres.Node.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Token;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Neither a former primary (H6, H11) nor a copy (H12) passes for the cluster's database. */
@Timeout(120)
class PretendersTest {
  private static final ClusterId FRESH = new ClusterId(1, 2);

  @TempDir Path folder;

  private LocalPostgres first;
  private LocalPostgres second;
  private Relay name;
  private Node node;

  @BeforeEach
  void startBoth() throws IOException {
    first = Servers.start(folder.resolve("first"));
    first.backUpTo(folder.resolve("second"), true);
    second = Servers.start(folder.resolve("second"), first.asPrimary());
    name = new Relay(first.port());
    Servers.await(() -> first.sql("select count(*) from pg_stat_replication").equals("1"));
  }

  @AfterEach
  void stop() {
    Servers.close(node, name, first, second);
  }

  @Test
  void theFirstLoginAfterTheNameHasMovedShowsItAndLooksTurnThere() {
    Instance former = use(oneName());
    assertThat(isStillNamed(former)).isTrue();
    promote();

    name.leadNewConnectionsTo(second.port());

    assertThat(isStillNamed(former)).isFalse();
    assertThat(node.instance().lineage()).isNotEqualTo(former.lineage());
  }

  @Test
  void aNameThatLeadsToAStandbyConfirmsNothingAndHealthSaysSo() {
    Instance former = use(oneName());

    name.leadNewConnectionsTo(second.port());

    assertThat(isStillNamed(former)).isFalse();
    assertThat(node.store.gate().problem()).get().asString().contains("new login", "standby");
    name.leadNewConnectionsTo(first.port());
    assertThat(isStillNamed(former)).isTrue();
    assertThat(node.store.gate().problem()).isEmpty();
  }

  @Test
  void aCacheServerLeavesItsOpenConnectionsOnceTheSuccessorIsAdmitted() {
    use(oneName());
    promote();
    name.leadNewConnectionsTo(second.port());
    Instance successor;
    try (Node leader = new Node(oneName())) {
      successor = beginLife(leader);
    }

    node.store.gate().follow(new Ruling.Open(successor.id(), successor.level()));

    Servers.await(() -> node.instance().id() == successor.id());
    assertThat(node.read("door")).isEqualTo("granted");
  }

  @Test
  void aPrimaryThatWasDownAtItsSuccessorsAdoptionIsNoLongerAdopted() throws IOException {
    use(both());
    promote();
    first.close();
    adopt(second);
    beginLife(node);
    first = LocalPostgres.start(folder.resolve("first"), first.port(), List.of());

    second.close();

    Servers.await(() -> {
      assertThat(node.<Sighting>await(RestorableStore::look))
          .isInstanceOf(Sighting.Unreachable.class);
      return node.store.gate().problem().orElse("").contains("is a former primary");
    });
    assertThat(node.store.gate().problem().orElseThrow()).doesNotContain("accept-loss");
    adopt(first);
    assertThat(node.look().objection(node.store.gate().level())).contains("accept-loss");
  }

  @Test
  void anAdoptionWithdrawsTheNoteOfAPrimaryThatRunsOn() {
    use(both());
    promote();

    adopt(second);

    String notes = "select count(*) from rangefence.slots where slot = -5";
    Servers.await(() -> first.sql(notes).equals("0"));
    assertThat(second.sql(notes)).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPromotedStandbyKeepsTheClustersId(boolean behindOneName) {
    String url = behindOneName ? oneName() : both();
    use(url);
    ClusterId id = node.storage.clusterId().join();
    promote();
    first.close();
    name.leadNewConnectionsTo(second.port());

    try (Node empty = new Node(url)) {
      assertThat(empty.storage.relabelIfACopy(FRESH).join()).isEqualTo(id);
    }
  }

  @Test
  void aCopyOfTheFilesAtAnotherAddressBecomesANewClusterOnce() {
    use(oneName());
    promote();

    try (Node drill = new Node(second.url())) {
      assertThat(drill.storage.relabelIfACopy(FRESH).join()).isEqualTo(FRESH);
      assertThat(drill.storage.clusterId().join()).isEqualTo(FRESH);
      assertThat(drill.storage.isACopy().join()).isFalse();
    }
    assertThat(node.storage.isACopy().join()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "it looks just like a fail-over at which the controllers were lost",
      withExceptions = AssertionFailedError.class)
  void aCopyOfTheFilesUnderTheOriginalsNameBecomesANewCluster() {
    use(oneName());
    promote();
    name.leadNewConnectionsTo(second.port());

    try (Node drill = new Node(oneName())) {
      assertThat(drill.storage.relabelIfACopy(FRESH).join()).isEqualTo(FRESH);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoadedDumpBecomesANewClusterAlsoAtTheSameAddress(boolean ofAnEarlierRelease) {
    use(oneName());
    if (ofAnEarlierRelease) {
      first.sql("set rangefence.guarded = yes; delete from rangefence.slots where slot = -7");
    }
    assertThat(node.storage.isACopy().join()).isFalse();
    loadADumpOnTheSecond();
    name.leadNewConnectionsTo(second.port());

    try (Node empty = new Node(oneName())) {
      assertThat(empty.storage.relabelIfACopy(FRESH).join()).isEqualTo(FRESH);
    }
  }

  @Test
  void amongSeveralHostsADumpIsRelabelledOnlyOnceItIsAdopted() {
    use(both());
    loadADumpOnTheSecond();
    first.close();

    try (Node empty = new Node(both())) {
      assertThatThrownBy(empty.storage.relabelIfACopy(FRESH)::join)
          .hasMessageContaining("rangefence adopt");
      empty.await(s -> s.adopt(nameOf(second), s.gate().level()));
      assertThat(empty.storage.relabelIfACopy(FRESH).join()).isEqualTo(FRESH);
    }
  }

  private Instance use(String url) {
    node = new Node(url);
    node.install(TOKEN);
    assertThat(node.write("door", 1, "granted")).isEqualTo(APPLIED);
    long instance = node.instance().id();
    Instance admitted = (Instance) node.await(s -> s.admit(instance, 0, new Token(1)));
    node.admit();
    return admitted;
  }

  private static Instance beginLife(Node leader) {
    long instance = leader.instance().id();
    Instance begun = (Instance) leader.await(s -> s.beginLife(instance, 9, TOKEN.next()));
    leader.store.gate().follow(new Ruling.Open(begun.id(), begun.level()));
    return begun;
  }

  private boolean isStillNamed(Instance instance) {
    return node.await(s -> s.isStillNamed(instance.id()));
  }

  private void adopt(LocalPostgres host) {
    assertThat(node.<Sighting>await(s -> s.adopt(nameOf(host), s.gate().level())))
        .isInstanceOf(Instance.class);
  }

  private void promote() {
    String written = first.sql("select pg_current_wal_flush_lsn()");
    Servers.await(
        () -> second.sql("select pg_last_wal_replay_lsn() >= '" + written + "'").equals("t"));
    second.promote();
  }

  private void loadADumpOnTheSecond() {
    promote();
    second.sql("drop schema rangefence cascade");
    first.runClient("pg_dump", "-Fc", "-f", "dump", "postgres");
    second.runClient("pg_restore", "-d", "postgres", folder.resolve("first/dump").toString());
  }

  private String oneName() {
    return first.url().replace(":" + first.port(), ":" + name.port());
  }

  private String both() {
    return first.url().replace("/postgres?", "," + nameOf(second) + "/postgres?");
  }

  private static String nameOf(LocalPostgres server) {
    return "127.0.0.1:" + server.port();
  }
}
