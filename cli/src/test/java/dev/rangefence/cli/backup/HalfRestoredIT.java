package dev.rangefence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.store.Stored;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A constraint in PostgreSQL stops the restore, so that no race decides where. */
class HalfRestoredIT {
  private static final Key DENIAL = Key.of("{deny}ada");

  @TempDir private Path folder;

  private ReservedPorts reserved;
  private LocalPostgres database;
  private LocalCluster cluster;
  private Cli cli;
  private Path backups;

  @BeforeEach
  void startEmptyNodes() throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    backups = backUpTheDenial();
    reserved = ReservedPorts.any(1);
    database = LocalPostgres.start(folder.resolve("pg"), reserved.port(0), List.of());
    cluster =
        LocalCluster.temporaryClosed(
            ClusterSpec.defaults()
                .withStore(database.url())
                .withCount(Role.CONTROLLER, 1)
                .withCount(Role.CACHE, 1)
                .withCount(Role.GATEWAY, 0));
    cli = Cli.on(cluster);
  }

  @AfterEach
  void stop() {
    try (ReservedPorts _ = reserved;
        LocalPostgres _ = database;
        LocalCluster _ = cluster) {
      // They close in the reverse order, and any of them may be null.
    }
  }

  private void stopHalfway() {
    database.sql("alter table rangefence.objects add constraint stop check (value <> 'yes')");
    cli.run("restore", backups, "--timeout", "5s").fails(4, "run this again");
    database.sql("alter table rangefence.objects drop constraint stop");
  }

  @Test
  void noLossIsAcceptedWhileTheClusterIsClosed() {
    database.runClient("pg_dump", "-Fc", "-n", "rangefence", "-f", "dump", "postgres");
    stopHalfway();
    database.runClient("pg_restore", "--clean", "-d", "postgres", "dump");
    LocalNode controller = cluster.nodes(Role.CONTROLLER).getFirst();
    assertThat(
            Waiting.until(
                Duration.ofMinutes(1), () -> controller.problems().toString().contains("lacks")))
        .isTrue();

    cli.run("accept-loss", "--yes").fails(3, "is closed", "load the source again");

    assertThat(controller.problems().toString()).contains("lacks");
  }

  @Test
  void noKeyReadsAsAbsentUntilARestoreHasFinished() {
    stopHalfway();

    cli.run("get", "{deny}ada").fails(3, "closed", "again", "--abandon");
    cli.run("list", "{deny}").fails(3, "closed");
    cli.run("export").fails(3, "closed");
    cli.run("delete", "{deny}ada").fails(3, "closed");
    cli.run("create").fails(3, "already");
    assertThat(
            Waiting.until(
                Duration.ofMinutes(1),
                () -> cli.run("status").out().contains("problem: the cluster is closed")))
        .isTrue();

    cli.ok("restore", backups);
    assertThat(cli.ok("get", "{deny}ada").out()).isEqualTo("yes");
  }

  @Test
  void anotherBackupOfTheSameSecondIsAnotherSource() throws IOException {
    Draft empty = new Draft(new BackupFolder(backups), "lost");
    IntStream.range(0, Manifest.PARTS.size()).forEach(i -> empty.replace(i, Manifest.Part.EMPTY));
    empty.finish("2026-01-01T00:00:00Z");
    cli.ok("restore", backups, "--number=2", "--share=1/2");

    cli.run("restore", backups, "--number=1", "--share=2/2").fails(3, "no key was written");
    cli.run("get", "{deny}ada").fails(3, "closed");
  }

  @Test
  void aRunThatHasFoundedTheClusterDoesNotSayThatNothingChanged() {
    database.sql("alter table rangefence.objects add check (value is null)");

    cli.run("restore", backups, "--timeout", "5s").fails(4, "stays closed");
  }

  @Test
  void aRestoreThatWasAbandonedIsNeverTakenUpAgain() {
    stopHalfway();

    cli.ok("restore", "--abandon");
    cli.run("get", "{deny}ada").exits(1);
    cli.run("restore", backups).fails(3, "is open");
    cli.run("get", "{deny}ada").exits(1);
  }

  /** A trigger stands in for a fail-over whose loss the operator accepts while the restore runs. */
  @Test
  void aRestoreWhoseWritesWereLostDoesNotFinish() {
    database.sql(
        "create function lose() returns trigger language plpgsql"
            + " as 'begin new.value := null; return new; end'");
    database.sql(
        "create trigger lose before insert on rangefence.objects for each row"
            + " when (new.value = 'yes') execute function lose()");

    cli.run("restore", backups).fails(4, "has lost 1 of the keys", "again");
    cli.run("get", "{deny}ada").fails(3, "closed");
  }

  @Test
  void aRunWhoseCheckFailsNeitherFoundsNorOpensTheCluster() throws IOException {
    Manifest manifest = new BackupFolder(backups).manifest(1).orElseThrow();
    Path values = backups.resolve(manifest.layers().getFirst().values().file());
    Files.writeString(values, "nay");
    cli.run("restore", backups).fails(3, "checksum");
    assertThat(cluster.admin().isCreated().join()).isFalse();
    cli.run("delete", "{deny}ada").exits(3);

    Files.writeString(values, "yes");
    stopHalfway();
    Files.writeString(values, "nay");
    cli.run("restore", backups).fails(3, "checksum");
    cli.run("delete", "{deny}ada").fails(3, "closed");
  }

  private Path backUpTheDenial() throws IOException {
    BackupFolder saved = new BackupFolder(folder.resolve("backups"));
    int part =
        IntStream.range(0, Manifest.PARTS.size())
            .filter(index -> Manifest.PARTS.get(index).contains(DENIAL.position()))
            .findFirst()
            .orElseThrow();
    try (var _ = saved.lock()) {
      Draft draft = new Draft(saved, "lost");
      draft.begin();
      try (LayerWriter layer = new LayerWriter(saved, saved.newLayerName(1, part))) {
        layer.add(DENIAL, new Stored(new Version(1), Bytes.utf8("yes")));
        draft.replace(
            part, new Manifest.Part(1, DENIAL.length() + 3, List.of(layer.finish()), false));
      }
      draft.finish("2026-01-01T00:00:00Z");
    }
    return folder.resolve("backups");
  }
}
