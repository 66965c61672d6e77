package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.Exit;
import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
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
      restartInFrontOf(database, server);
      database.psql("create table t as select 7 id, 'x' \"a,b\"");

      cli.ok("front", "add", "t", "--table", "t", "--by", "id", "--columns", "id,\"a,b\"");
      Eventually.passes(() ->
          assertThat(cli.ok("front", "status", "--json").json().at("/tables/0/problem").asText())
              .contains("cache-2", "lacks --front"));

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

      cli.ok("front", "pause", "t");
      Eventually.passes(() ->
          assertThat(server.problems())
              .contains("front: t is not served from memory: it is paused"));
      Eventually.passes(() ->
          assertThat(metrics(server)).containsPattern("front_in_memory\\{.*table=\"t\".*} 0"));

      cli.ok("front", "remove", "t");
      assertThat(cli.ok("front", "status").out()).contains("no table is fronted");
      cli.run("get", "sql/t/7").fails(Exit.REFUSED, "no table is fronted");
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
