package dev.rangefence.bench;

import static dev.rangefence.bench.FrontBenchCommand.ROWS;

import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.launcher.Output.Table;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/** What writers pay. Each transaction of pgbench updates one random row. */
record FrontedCommitCosts(ApplicationDatabase database, String table, int seconds) {
  static Table measure(ApplicationDatabase database, LocalCluster cluster, int runs, int seconds)
      throws SQLException {
    Table figures =
        new Table(
            "RUN",
            "TABLE",
            "A COMMIT",
            "BESIDE 10,000 LOCKS",
            "COMMITS/S, 16 WRITERS",
            "300 WRITERS",
            "100,000 ROWS");
    new FrontedCommitCosts(database, "fronted", seconds).rate(16); // The warm-up.
    for (int run = 1; run <= runs; run++) {
      for (String table : FrontBenchCommand.TABLES) {
        FrontedCommitCosts costs = new FrontedCommitCosts(database, table, seconds);
        database.awaitMemoryOf(cluster);
        figures.row(
            run,
            table,
            costs.median(),
            costs.medianBesideLocks(),
            costs.rate(16),
            costs.rate(300),
            costs.updateOfAll());
      }
    }
    return figures;
  }

  private long[] commits(int writers) {
    String script =
        "\\set id random(1, %d)\nupdate %s set n = n + 1 where id = :id;".formatted(ROWS, table);
    return database.pgbench(script, "-Mprepared", "-c" + writers, "-j8", "-T" + seconds);
  }

  private String median() {
    long[] micros = commits(1);
    return "%.2f ms".formatted(micros[micros.length / 2] / 1e3);
  }

  /** As while a dump of many tables runs. */
  private String medianBesideLocks() throws SQLException {
    try (Connection other = DriverManager.getConnection(database.primaryUrl());
        Statement locker = other.createStatement()) {
      locker.execute("select count(pg_advisory_lock(n)) from generate_series(1, 10000) n");
      return median();
    }
  }

  private String rate(int writers) {
    return "%,d".formatted(commits(writers).length / seconds);
  }

  private String updateOfAll() {
    long startNanos = System.nanoTime();
    database.psql("update " + table + " set n = n + 1");
    long nanos = System.nanoTime() - startNanos;
    database.psql("vacuum " + table);
    return "%.2f s".formatted(nanos / 1e9);
  }
}
