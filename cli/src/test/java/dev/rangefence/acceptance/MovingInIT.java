package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of "Moving in from existing tables" as the manual has them. */
final class MovingInIT {
  private static final Pattern BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @Test
  void aRevocationThatIsStillOpenAsWritesStopIsMovedInToo(@TempDir Path folder) throws Exception {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    try (ReservedPorts reserved = ReservedPorts.any(1);
        LocalPostgres database =
            LocalPostgres.start(folder.resolve("pg"), reserved.port(0), List.of());
        LocalCluster cluster =
            LocalCluster.temporaryClosed(
                ClusterSpec.defaults()
                    .withCount(Role.GATEWAY, 0)
                    .withCount(Role.STORAGE, 1)
                    .withCount(Role.CACHE, 1)
                    .withCount(Role.CONTROLLER, 1))) {
      database.sql("create database catalog");
      try (Connection app =
              DriverManager.getConnection(database.url().replace("/postgres?", "/catalog?"));
          Statement sql = app.createStatement()) {
        sql.execute("create table grants (object text, principal text, role text)");
        sql.execute("insert into grants values ('payroll', 'ada', 'owner')");
        app.setAutoCommit(false);
        sql.execute("update grants set role = 'none'");

        Process steps = follow(folder, database, cluster);
        String waiting = "select count(*) from pg_locks where not granted";
        Waiting.until(
            Duration.ofMinutes(2), () -> !steps.isAlive() || !database.sql(waiting).equals("0"));
        app.commit();

        assertThat(steps.waitFor()).as(Files.readString(folder.resolve("log"))).isZero();
        assertThat(Cli.on(cluster).ok("get", "{payroll}grant/ada").out())
            .isEqualTo("{\"role\":\"none\"}");
        assertThatThrownBy(() -> sql.execute("delete from grants"))
            .isInstanceOf(SQLException.class);
        app.rollback();
        sql.execute("set session_replication_role = replica"); // As tools that replicate do.
        assertThatThrownBy(() -> sql.execute("delete from grants"))
            .hasMessageContaining("has moved");
        app.rollback();

        app.setAutoCommit(true);
        sql.execute("drop function moved cascade");
        subscribe(sql, database);
        assertThat(follow(folder, database, cluster).waitFor()).isNotZero();
        assertThat(folder.resolve("log")).content().contains("at its publisher");
      }
    }
  }

  /** A subscription's writes fire no trigger of a statement, and commit at the publisher anyway. */
  private static void subscribe(Statement subscriber, LocalPostgres database) throws SQLException {
    database.sql("create table grants (role text); create publication feed for table grants");
    subscriber.execute(
        """
        create subscription feed connection 'host=127.0.0.1 port=%d user=rangefence dbname=postgres'
        publication feed with (enabled = false, create_slot = false, slot_name = none)
        """
            .formatted(database.port()));
  }

  private static Process follow(Path folder, LocalPostgres database, LocalCluster cluster)
      throws IOException {
    String manual = Files.readString(Cli.CHECKOUT.resolve("docs/backups.md"));
    String section =
        manual.split("\n## Moving in from existing tables\n", -1)[1].split("\n## ", -1)[0];
    String commands =
        BLOCK.matcher(section).results().map(block -> block.group(1)).collect(Collectors.joining());
    return Cli.of("bash")
        .with("PATH", Cli.CHECKOUT.resolve("bin").toAbsolutePath() + ":" + System.getenv("PATH"))
        .with("RANGEFENCE_DIR", cluster.folder())
        .with("PGHOST", "127.0.0.1")
        .with("PGPORT", database.port())
        .with("PGUSER", "rangefence")
        .builder("-ec", commands)
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("log").toFile())
        .start();
  }
}
