package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.Exit;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What an operator sees of a fronted table. */
class FrontIT {
  @Test
  void statusHealthAndMetricsSayWhereATableIsServedFrom() throws Exception {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    ClusterSpec spec = ClusterSpec.defaults().withCount(Role.GATEWAY, 0).withCount(Role.CACHE, 2);
    try (ApplicationDatabase database = new ApplicationDatabase();
        LocalCluster cluster = LocalCluster.temporary(spec)) {
      Cli cli = Cli.on(cluster).with("RANGEFENCE_FRONT", database.url());
      LocalNode server = cluster.node("cache-1");
      database.psql("create table t as select 7 id, 'x' \"a,b\"");
      addBeforeAnyServerHasTheDatabase(cli, cluster);

      restartInFrontOf(database, server);
      Eventually.passes(() ->
          assertThat(cli.ok("front", "status", "--json").json().at("/tables/0/problem").asText())
              .contains("cache-2", "lacks --front"));
      assertThat(metrics(cluster.node("cache-2"))).containsPattern("front_trouble\\{.*} 1");

      restartInFrontOf(database, cluster.node("cache-2"));
      Eventually.passes(() ->
          assertThat(metrics(server)).containsPattern("front_in_memory\\{.*table=\"t\".*} 1"));
      assertThat(cli.ok("front", "status").out())
          .containsPattern("sql/t/id +public.t +id,a,b +memory\nrelay: cache-");
      assertThat(cli.ok("get", "sql/t/7").out()).contains("[{\"id\":7,\"a,b\":\"x\"}]");
      cli.run("get", "sql/t/07").fails(Exit.REFUSED, "no leading zeros");
      cli.run("put", "sql/t/7", "v").fails(Exit.REFUSED, "only SQL can write");
      cli.run("list", "sql/t/{7}").fails(Exit.REFUSED, "only SQL can write, check or list");
      cli.run("front", "status", "--front", database.url() + "&password=x")
          .fails(Exit.USAGE, "PGPASSWORD");

      database.psql("insert into t values (8)");
      Eventually.passes(() ->
          assertThat(metrics(server) + metrics(cluster.node("cache-2")))
              .containsPattern("rangefence_front_misses_total\\{.*table=\"t\".*} [1-9]")
              .containsPattern("rangefence_front_commit_wait_seconds_bucket\\{.*} [1-9]"));

      try (RangefenceClient client = cluster.clientBuilder().copies(Copies.NONE).build()) {
        Eventually.passes(() -> {
          client.get(Key.of("sql/t/7"));
          assertThat(metrics(server) + metrics(cluster.node("cache-2")))
              .containsPattern("rangefence_front_hits_total\\{.*table=\"t\".*} [1-9]");
        });
      }

      cli.ok("front", "pause", "t");
      Eventually.passes(() ->
          assertThat(server.problems())
              .contains("front: t is not served from memory: it is paused"));
      Eventually.passes(() ->
          assertThat(metrics(server)).containsPattern("front_in_memory\\{.*table=\"t\".*} 0"));

      cli.run("front", "alter", "t").fails(Exit.USAGE, "--columns");
      cli.ok("front", "alter", "t", "--columns", "\"a,b\"");
      assertThat(cli.ok("get", "sql/t/7").out()).contains("[{\"a,b\":\"x\"}]");

      cli.ok("front", "remove", "t");
      cli.ok("front", "uninstall");
      assertThat(cli.ok("front", "status").out()).contains("no table is fronted");
      cli.run("get", "sql/t/7").fails(Exit.REFUSED, "no table is fronted");
    }
  }

  @Test
  void aClusterReleasesARestartedDatabaseAndSoDoesTheCommand() throws Exception {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    ClusterSpec spec =
        ClusterSpec.defaults().withTls().withCount(Role.GATEWAY, 0).withCount(Role.CACHE, 2);
    try (ApplicationDatabase database = new ApplicationDatabase();
        LocalCluster cluster =
            LocalCluster.temporary(
                spec.withSetting(Role.CACHE, "front", database.url() + "&sslmode=disable"))) {
      Cli cli = Cli.on(cluster).with("RANGEFENCE_FRONT", database.primaryUrl());
      database.psql("create table t as select 7 id, 0 n");
      cli.run("front", "release").fails(Exit.REFUSED, "this cluster fronts no table");
      cli.ok("front", "add", "t", "--table", "t", "--by", "id", "--columns", "n");
      database.awaitMemoryOf(cluster);
      database.crash();
      database.psql("update t set n = 1");
      Eventually.passes(() -> assertThat(cli.ok("get", "sql/t/7").out()).contains("1"));
      cli.run("delete", Fronted.PRIMARY).fails(Exit.REFUSED, "cannot be deleted");

      cli.ok("put", Fronted.PRIMARY, "as if it were lost");
      Eventually.passes(() -> cli.run("get", "sql/t/7").fails(Exit.REFUSED, "front release"));
      cli.ok("front", "release");
      Eventually.passes(() -> assertThat(cli.ok("get", "sql/t/7").out()).contains("1"));

      cluster.killAll();
      database.crash();
      cli.ok("front", "release", "--without-cluster");
      database.psql("update t set n = 2");
    }
  }

  @Test
  void aCommandLeavesNoSettingInThePoolersSession() throws Exception {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    Installed.require(Files.exists(Path.of("/usr/sbin/pgbouncer")), "PgBouncer");
    try (ApplicationDatabase database = new ApplicationDatabase()) {
      Process pooler = database.startPooler();
      String url =
          database.primaryUrl().replaceFirst(":[0-9]+/", ":" + database.poolerPort() + "/");
      try {
        Eventually.passes(() -> Cli.rangefence().ok("front", "status", "--front", url));
        try (Connection next = DriverManager.getConnection(url);
            Statement statement = next.createStatement();
            ResultSet row = statement.executeQuery("show statement_timeout")) {
          assertThat(row.next() ? row.getString(1) : null).isEqualTo("0");
        }
      } finally {
        pooler.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void anAddThatSaysItWasRefusedHasChangedNothing() throws Exception {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    ClusterSpec spec =
        ClusterSpec.defaults().withTls().withCount(Role.GATEWAY, 0).withCount(Role.CACHE, 1);
    try (ApplicationDatabase database =
            new ApplicationDatabase(
                "synchronous_standby_names=absent", "synchronous_commit=local");
        LocalCluster cluster = LocalCluster.temporary(spec)) {
      Cli cli = Cli.on(cluster).with("RANGEFENCE_FRONT", database.url());
      database.psql("create table t(id int)");
      Object[] add = {"front", "add", "t", "--table", "t", "--by", "id", "--columns", "id"};
      for (String right : List.of("write", "admin")) {
        cli.ok("user", "add", "may-" + right, "--rights", "read," + right);
        Cli user =
            cli.with("RANGEFENCE_CREDENTIALS", cluster.keyring().ofUser("may-" + right).path());
        String why = right.equals("write") ? "admin right" : "refused: ";
        // Nodes take a moment to hear of a user.
        Eventually.passes(() -> user.run(add).fails(Exit.REFUSED, why));
        assertThat(cli.ok("front", "status").out()).contains("no table is fronted");
        cli.run("get", Fronted.RESERVATION).exits(Exit.NO);
        assertThat(cluster.admin().fronts().join()).isFalse();
      }

      // This commit waits for the standby until the command gives up, and is not undone by that.
      cli.with("RANGEFENCE_FRONT", database.url() + "&options=-c%20synchronous_commit=on")
          .run(add)
          .fails(Exit.UNKNOWN, "front status");
    }
  }

  /** Stored keys work until then, and no server says "not found" afterwards (F10). */
  private static void addBeforeAnyServerHasTheDatabase(Cli cli, LocalCluster cluster) {
    Object[] add = {"front", "add", "t", "--table", "t", "--by", "id", "--columns", "id,\"a,b\""};
    Key key = Key.of("sql/t/7");
    try (RangefenceClient client = cluster.newClient();
        ReservedPorts ports = ReservedPorts.any(1)) {
      cli.ok("put", key, "stored");
      cli.run(add).fails(Exit.REFUSED, "would hide the keys stored under sql/, such as 'sql/t/7'");
      assertThat(client.get(key).value().toUtf8()).isEqualTo("stored");
      cli.ok("delete", key);
      long leasedBefore = client.stats().local();
      for (int i = 0; i < 100; i++) {
        assertThat(client.get(key).found()).isFalse();
      }
      assertThat(client.stats().local()).as("no such absence is leased").isEqualTo(leasedBefore);

      cli.ok(add);
      assertThat(client.get(Fronted.RESERVATION).found()).isTrue();

      assertThatThrownBy(() -> client.get(key)).hasMessageContaining("lacks --front");
      try (LinkedCache linked =
          LinkedCache.builder("linked", "127.0.0.1:" + ports.port(0))
              .join(cluster.node("controller-1").address().toString())) {
        Eventually.passes(() ->
            assertThat(cluster.admin().move(key.position(), "linked"))
                .succeedsWithin(Duration.ofMinutes(1)));
        assertThatThrownBy(() -> linked.get(key)).hasMessageContaining("a linked one");
      }
    }
  }

  private static void restartInFrontOf(ApplicationDatabase database, LocalNode server) {
    server.stop();
    server.startWith(Map.of("front", database.url()));
    server.awaitReady();
  }

  private static String metrics(LocalNode node) {
    return Web.get(node.http("/metrics")).body();
  }
}
