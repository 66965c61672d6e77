package dev.rangefence.postgres;

import static dev.rangefence.postgres.Node.APPLIED;
import static dev.rangefence.postgres.Node.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.history.CommitMark;
import dev.rangefence.store.history.Ruling;
import dev.rangefence.store.history.Sighting;
import dev.rangefence.store.history.Sighting.Instance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each way in which a database goes back in time shows in a look, and stops every call. */
@Timeout(120)
class RestoresTest {
  @TempDir Path folder;

  private LocalPostgres server;
  private Node node;
  private Instance before;

  @BeforeEach
  void grant() throws IOException {
    server = Servers.start(folder.resolve("first"), "wal_keep_size=256MB");
    node = new Node(server.url());
    node.install(TOKEN);
    assertThat(node.write("door", 1, "granted")).isEqualTo(APPLIED);
    before = node.instance();
  }

  @AfterEach
  void stop() {
    Servers.close(node, server);
  }

  @Test
  void aRestartLacksNothingAndKeepsItsLineage() {
    replaceWith("first");

    assertThat(node.look().objection(node.store.gate().mark())).isNull();
    assertThat(node.instance().lineage()).isEqualTo(before.lineage());
    assertNoCallPasses();
    node.admit();
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
  }

  @Test
  void aBaseBackupOnTheSameTimeline() {
    server.backUpTo(folder.resolve("backup"), false);
    revoke();
    replaceWith("backup");

    assertThat(node.instance().lineage()).isEqualTo(before.lineage());
    assertRefusedUntilANewLife();
  }

  @Test
  void aRecoveryToAPointInTime() throws IOException {
    server.backUpTo(folder.resolve("backup"), false);
    server.sql("select pg_create_restore_point('before')");
    revoke();
    Files.createFile(folder.resolve("backup/data/recovery.signal"));
    replaceWith(
        "backup",
        "restore_command='cp ../../first/data/pg_wal/%f %p'",
        "recovery_target_name=before",
        "recovery_target_action=promote");

    assertThat(node.instance().lineage()).isNotEqualTo(before.lineage());
    assertRefusedUntilANewLife();
  }

  @Test
  void aDumpIntoTheSameDatabase() {
    server.runClient("pg_dump", "-Fc", "-f", "dump", "postgres");
    revoke();
    server.runClient("pg_restore", "--clean", "-d", "postgres", "dump");

    assertThat(node.instance().lineage()).isNotEqualTo(before.lineage());
    assertRefusedUntilANewLife();
  }

  @Test
  void aDumpIntoAFreshServerIsUnfitUntilItIsWhole() {
    String dump = folder.resolve("first/dump").toString();
    server.runClient("pg_dump", "-Fc", "-f", dump, "postgres");
    revoke();
    replaceWith("fresh");

    for (String section : List.of("pre-data", "data", "post-data")) {
      assertThat(node.look()).as("before " + section).isInstanceOf(Sighting.Unfit.class);
      server.runClient("pg_restore", "--section=" + section, "-d", "postgres", dump);
    }
    assertRefusedUntilANewLife();
  }

  /** As after a snapshot of a machine with its memory: nothing but the rows has changed. */
  @Test
  void rowsThatGoBackUnderARunningServer() {
    server.sql(
        "create table old_objects as table rangefence.objects;"
            + " create table old_slots as table rangefence.slots");
    revoke();
    server.sql(
        """
        set rangefence.guarded = yes;
        delete from rangefence.objects; insert into rangefence.objects table old_objects;
        delete from rangefence.slots; insert into rangefence.slots table old_slots
        """);

    assertThat(node.instance().id()).isEqualTo(before.id());
    assertRefusedUntilANewLife();
  }

  @Test
  void tablesThatAreMadeAnewAreAnotherClusters() {
    ClusterId first = node.storage.clusterId().join();
    server.sql("drop schema rangefence cascade");
    new Node(server.url()).close();

    assertThat(node.look().objection(CommitMark.NONE)).contains("another cluster's");
    assertNoCallPasses();
    ClusterId second = node.storage.clusterId().join();
    assertThat(second).isNotEqualTo(first);

    node.storage.belongTo(second);
    assertThat(node.store.gate().mark()).isEqualTo(CommitMark.NONE);
    assertNoCallPasses();
    node.admit();
    assertThat(node.read("door")).isNull();
  }

  private void revoke() {
    assertThat(node.write("door", 2, "revoked")).isEqualTo(APPLIED);
  }

  private void replaceWith(String name, String... settings) {
    server.close();
    server = LocalPostgres.start(folder.resolve(name), server.port(), List.of(), settings);
  }

  private void assertNoCallPasses() {
    assertThatThrownBy(() -> node.read("door")).hasCauseInstanceOf(StoreUnavailable.class);
    assertThat(node.write("other", 3, "x")).isNotEqualTo(APPLIED);
    assertThat(node.install(TOKEN)).isEqualTo(new InstallResult.Retry());
  }

  private void assertRefusedUntilANewLife() {
    Instance found = node.instance();
    assertThat(found.objection(node.store.gate().mark())).contains("lacks", "accept-loss");
    assertNoCallPasses();
    node.admit(); // Even a controller that knew nothing of the loss could not make it pass.
    assertNoCallPasses();

    Token floor = new Token(9);
    Instance begun = (Instance) node.await(s -> s.beginLife(found.id(), 9, floor));
    assertThat(node.look()).isEqualTo(begun);
    assertThat(node.<Sighting>await(s -> s.beginLife(found.id(), 10, floor)))
        .isInstanceOf(Sighting.Unreachable.class);
    node.store.gate().follow(new Ruling.Open(begun.id(), begun.mark()));
    assertThat(node.read("door")).isEqualTo("granted");
    assertThat(node.write("door", 2, "a version that was given out before"))
        .isEqualTo(new WriteResult.GuardsLost(Interval.ALL, floor));
    assertThat(node.install(floor.next()))
        .isEqualTo(new InstallResult.Covered(Interval.ALL, Token.NONE));
  }
}
