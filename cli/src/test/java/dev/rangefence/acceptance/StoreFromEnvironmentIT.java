package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever keeps a database's password out of the flags must not get storage nodes in its place. */
class StoreFromEnvironmentIT {
  @Test
  void clusterUpTakesTheStoreFromTheEnvironment(@TempDir Path folder) {
    Cli.rangefence()
        .with("RANGEFENCE_STORE", "jdbc:postgresql://127.0.0.1/catalog")
        .run("cluster", "up", "--dir", folder, "--storage", 1)
        .fails(2, "RANGEFENCE_STORE", "no storage nodes");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void clusterUpTakesNoPasswordInAFlag(@TempDir Path folder) {
    String url = "jdbc:postgresql://127.0.0.1:1/catalog?password=x";
    for (String flag : List.of("--store=" + url, "--set=cache.store=" + url)) {
      Cli.rangefence().run("cluster", "up", "--dir", folder, flag).fails(2, "can read a flag");
    }
    assertThat(folder).isEmptyDirectory();
    Cli.rangefence().run("bench", "catalog", "--store", url).fails(2, "can read a flag");
    Cli.rangefence().run("verify", "churn", "--store", url).fails(2, "can read a flag");
  }

  @Test
  void nodesLogInWithThePasswordFromTheEnvironment(@TempDir Path folder) throws Exception {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    // The cluster is down in between, when another test's could take the default ports.
    try (ReservedPorts reserved = ReservedPorts.any(1);
        ReservedPorts ports = ReservedPorts.any(50);
        LocalPostgres postgres =
            LocalPostgres.start(folder.resolve("pg"), reserved.port(0), List.of())) {
      try (Connection connection = DriverManager.getConnection(postgres.url());
          Statement statement = connection.createStatement()) {
        statement.execute("alter role rangefence password 'hunter2'");
        Files.writeString(
            folder.resolve("pg/data/pg_hba.conf"), "host all all 127.0.0.1/32 scram-sha-256\n");
        statement.execute("select pg_reload_conf()");
      }
      Cli cli = Cli.rangefence().with("RANGEFENCE_DIR", folder.resolve("cluster"));
      Object[] up = {
        "cluster",
        "up",
        "--controllers=1",
        "--cache=1",
        "--gateways=0",
        "--port",
        ports.port(0),
        "--store",
        postgres.url()
      };
      try {
        cli.with("PGPASSWORD", "wrong").run(up).fails(3, "password authentication failed");
        cli.run("cluster", "down");
        cli.with("PGPASSWORD", "hunter2").ok(up);
        cli.ok("put", "greeting", "hello");
      } finally {
        cli.run("cluster", "down");
      }
    }
  }
}
