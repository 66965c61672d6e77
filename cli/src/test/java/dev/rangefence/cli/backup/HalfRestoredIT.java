package dev.rangefence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.acceptance.Cli;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.PortClaim;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.store.Stored;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A constraint in PostgreSQL stops the restore, so that no race decides where. */
class HalfRestoredIT {
  private static final Key DENIAL = Key.of("{deny}ada");

  @TempDir private Path folder;

  @Test
  void noKeyReadsAsAbsentUntilARestoreHasFinished() throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    Path backups = backUpTheDenial();
    try (PortClaim claim = PortClaim.any(1);
        LocalPostgres database =
            LocalPostgres.start(folder.resolve("pg"), claim.port(0), List.of());
        LocalCluster cluster =
            LocalCluster.temporary(
                ClusterSpec.defaults()
                    .withStore(database.url())
                    .withCount(Role.CONTROLLER, 1)
                    .withCount(Role.CACHE, 1)
                    .withCount(Role.GATEWAY, 0))) {
      Cli cli = Cli.on(cluster);
      database.sql("alter table rangefence.objects add constraint stop check (value <> 'yes')");
      cli.run("restore", backups, "--timeout", "5s").fails(4, "--resume");

      cli.run("get", "{deny}ada").fails(3, "part of a backup", "--resume", "--abandon");
      cli.run("list", "{deny}").fails(3, "part of a backup");
      cli.run("export").fails(3, "part of a backup");
      cli.run("delete", "{deny}ada").fails(3, "part of a backup");
      assertThat(
              Waiting.until(
                  Duration.ofMinutes(1),
                  () -> cli.run("status").out().contains("problem: the cluster holds only part")))
          .isTrue();

      cli.ok("restore", "--abandon");
      cli.run("get", "{deny}ada").exits(1);
      cli.run("restore", backups, "--timeout", "5s").fails(4, "--resume");
      cli.run("get", "{deny}ada").fails(3, "part of a backup");

      database.sql("alter table rangefence.objects drop constraint stop");
      cli.ok("restore", backups, "--timeout", "5s", "--resume");
      assertThat(cli.ok("get", "{deny}ada").out()).isEqualTo("yes");
    }
  }

  /** A trigger stands in for a fail-over whose loss the operator accepts while the restore runs. */
  @Test
  void aRestoreWhoseWritesWereLostDoesNotFinish() throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    Path backups = backUpTheDenial();
    try (PortClaim claim = PortClaim.any(1);
        LocalPostgres database =
            LocalPostgres.start(folder.resolve("pg"), claim.port(0), List.of());
        LocalCluster cluster =
            LocalCluster.temporary(
                ClusterSpec.defaults()
                    .withCount(Role.GATEWAY, 0)
                    .withCount(Role.CACHE, 1)
                    .withCount(Role.CONTROLLER, 1)
                    .withStore(database.url()))) {
      database.sql(
          "create function lose() returns trigger language plpgsql"
              + " as 'begin new.value := null; return new; end'");
      database.sql(
          "create trigger lose before insert on rangefence.objects for each row"
              + " when (new.value = 'yes') execute function lose()");

      Cli.on(cluster).run("restore", backups).fails(4, "has lost 1 of the keys", "--resume");
      Cli.on(cluster).run("get", "{deny}ada").fails(3, "part of a backup");
    }
  }

  /** The constraint keeps the refusals from ending, so they stay as the failed check found them. */
  @Test
  void clientsAreRefusedAlreadyWhileTheFilesAreChecked() throws IOException {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    Path backups = backUpTheDenial();
    Manifest manifest = new BackupFolder(backups).manifest(1).orElseThrow();
    Files.writeString(backups.resolve(manifest.layers().getFirst().values().file()), "nay");
    ClusterSpec small =
        ClusterSpec.defaults()
            .withCount(Role.CACHE, 1)
            .withCount(Role.GATEWAY, 0)
            .withCount(Role.CONTROLLER, 1);
    try (PortClaim claim = PortClaim.any(1);
        LocalPostgres database =
            LocalPostgres.start(folder.resolve("pg"), claim.port(0), List.of());
        LocalCluster cluster = LocalCluster.temporary(small.withStore(database.url()))) {
      Cli cli = Cli.on(cluster);
      database.sql(
          "alter table rangefence.objects add constraint stay check (value is not null) not valid");

      cli.run("restore", backups, "--timeout", "5s").fails(4, "refuses clients until");

      database.sql("alter table rangefence.objects drop constraint stay");
      cli.run("delete", "{deny}ada").fails(3, "part of a backup");
      cli.run("restore", backups).fails(3, "checksum");
    }
  }

  private Path backUpTheDenial() throws IOException {
    BackupFolder backups = new BackupFolder(folder.resolve("backups"));
    int part =
        IntStream.range(0, Manifest.PARTS.size())
            .filter(index -> Manifest.PARTS.get(index).contains(DENIAL.position()))
            .findFirst()
            .orElseThrow();
    try (var _ = backups.lock()) {
      Draft draft = new Draft(backups, "lost");
      draft.begin();
      try (LayerWriter layer = new LayerWriter(backups, backups.newLayerName(1, part))) {
        layer.add(DENIAL, new Stored(new Version(1), Bytes.utf8("yes")));
        draft.replace(part, new Manifest.Part(1, DENIAL.length() + 3, List.of(layer.finish())));
      }
      draft.finish("2026-01-01T00:00:00Z");
    }
    return folder.resolve("backups");
  }
}
