package dev.rangefence.bench;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.link.Role;
import dev.rangefence.front.FrontAdmin;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Output.Table;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * What fronting costs: each measurement is taken in turn on a fronted table and on its plain twin.
 */
@Command(
    name = "front",
    description = "Measures what fronting a table costs, on a PostgreSQL of its own.")
final class FrontBenchCommand implements Callable<Integer> {
  static final int ROWS = 100_000;
  static final List<String> TABLES = List.of("plain", "fronted");

  private static final String ADD_MANY_NAMES =
      """
      do $$ begin
        for n in 1 .. 1000 loop
          execute format('create table t%s(id int primary key, n int)', n);
          perform rangefence_front.add('t' || n, ('t' || n)::regclass, '{id}', '{n}');
        end loop;
      end $$
      """;

  enum Part {
    READS,
    COMMITS,
    CATALOG,
    IDLE
  }

  @Option(
      names = "--part",
      split = ",",
      paramLabel = "PART",
      description = "Any of reads, commits, catalog and idle (default: all).")
  private Set<Part> parts = EnumSet.allOf(Part.class);

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Runs after the warm-up (default: ${DEFAULT-VALUE}).")
  private int runs = 3;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The length of each timed load (default: ${DEFAULT-VALUE}).")
  private int seconds = 4;

  @Option(
      names = "--sync",
      description = "Has commits wait for the disk, which hides some of the cost.")
  private boolean sync;

  @Override
  public Integer call() throws IOException, SQLException {
    ClusterSpec spec = ClusterSpec.defaults().withCount(Role.GATEWAY, 0);
    try (ApplicationDatabase database =
            new ApplicationDatabase("fsync=" + sync, "max_connections=400");
        LocalCluster cluster = LocalCluster.temporary(database.frontedBy(spec));
        FrontAdmin admin = new FrontAdmin(database.url())) {
      for (String table : TABLES) {
        database.psql(
            "create table %s(id int primary key, n int); insert into %<s select generate_series(1, %d), 0"
                .formatted(table, ROWS),
            "vacuum analyze " + table);
      }
      cluster.admin().reserveFronted().join();
      admin.add("t", "fronted", List.of("id"), List.of("n"));
      database.awaitMemoryOf(cluster);
      IO.println("PostgreSQL " + database.version() + "; times are medians");
      if (parts.contains(Part.READS)) {
        FrontedReadCosts.measure(database, cluster, admin, runs).print();
      }
      if (parts.contains(Part.COMMITS)) {
        FrontedCommitCosts.measure(database, cluster, runs, seconds).print();
      }
      if (parts.contains(Part.CATALOG)) {
        CatalogCheck.load(database, admin);
        database.awaitMemoryOf(cluster);
        try (RangefenceClient application = cluster.newClient()) {
          CatalogCheck.measure(database.url(), application, runs, seconds).print();
        }
      }
      if (parts.contains(Part.IDLE)) {
        idleCosts(database, cluster, admin).print();
      }
    }
    return Exit.DONE;
  }

  private Table idleCosts(ApplicationDatabase database, LocalCluster cluster, FrontAdmin admin)
      throws IOException {
    Table figures = new Table("NAMES", "THE IDLE DATABASE'S SHARE OF A CORE");
    database.psql("alter system set autovacuum = off", "select pg_reload_conf()", "checkpoint");
    figures.row(admin.status().tables().size(), idleShare(database));
    database.psql(ADD_MANY_NAMES);
    database.awaitMemoryOf(cluster);
    figures.row(admin.status().tables().size(), idleShare(database));
    return figures;
  }

  private String idleShare(ApplicationDatabase database) throws IOException {
    Duration length = Duration.ofSeconds(2L * seconds);
    Waiting.sleep(length); // Each server first surveys the new names.
    Duration before = database.cpuTime();
    Waiting.sleep(length);
    return "%.1f%%"
        .formatted(100.0 * database.cpuTime().minus(before).toNanos() / length.toNanos());
  }
}
