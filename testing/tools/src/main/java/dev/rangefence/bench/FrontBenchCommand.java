package dev.rangefence.bench;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.front.FrontAdmin;
import dev.rangefence.launcher.Exit;
import dev.rangefence.launcher.Output.Table;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * What fronting costs: each measurement is taken in turn on a fronted table and on its plain twin.
 */
@Command(
    name = "front",
    description = "Measures what fronting a table costs its writers, on a PostgreSQL of its own.")
final class FrontBenchCommand implements Callable<Integer> {
  private static final int ROWS = 100_000;
  private static final int HOT_KEYS = 1000;
  private static final int KEYS_PER_READ = 8;
  private static final int READS = 20_000;
  private static final int MISSES = 10_000;
  private static final String ROW = "[{\"n\":0}]";

  /** Of one read. */
  private record Misses(long medianNanos, long cpuNanos) {}

  private interface RowReader {
    boolean isRight(int id) throws SQLException;
  }

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Runs after the warm-up (default: ${DEFAULT-VALUE}).")
  private int runs = 3;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The length of each run of pgbench (default: ${DEFAULT-VALUE}).")
  private int seconds = 4;

  @Option(
      names = "--sync",
      description = "Has commits wait for the disk, which hides some of the cost.")
  private boolean sync;

  @Override
  public Integer call() throws IOException, SQLException {
    ClusterSpec spec = ClusterSpec.defaults().withCount(Role.GATEWAY, 0);
    try (ApplicationDatabase database = new ApplicationDatabase("fsync=" + sync);
        LocalCluster cluster = LocalCluster.temporary(database.frontedBy(spec));
        RangefenceClient client = cluster.clientBuilder().copies(Copies.NONE).build();
        FrontAdmin admin = new FrontAdmin(database.url())) {
      for (String table : List.of("plain", "fronted")) {
        database.psql(
            "create table %s(id int primary key, n int); insert into %<s select generate_series(1, %d), 0"
                .formatted(table, ROWS));
      }
      cluster.admin().reserveFronted().join();
      admin.add("t", "fronted", List.of("id"), List.of("n"));
      IntStream.rangeClosed(1, HOT_KEYS)
          .mapToObj(id -> client.putAsync(Key.of("own/t/" + id), Bytes.utf8(ROW)))
          .toList()
          .forEach(CompletableFuture::join);
      database.awaitMemoryOf(cluster);
      Table figures =
          new Table(
              "RUN",
              "TABLE",
              "COMMIT, 1 WRITER",
              "COMMITS/S, 16 WRITERS",
              "100,000 ROWS",
              "8 HITS",
              "A MISS",
              "ITS CPU IN THE DATABASE");
      for (int run = 0; run <= runs; run++) {
        for (String table : List.of("plain", "fronted")) {
          String script =
              "\\set id random(1, %d)\nupdate %s set n = n + 1 where id = :id;"
                  .formatted(ROWS, table);
          int commits =
              database.pgbench(script, "-Mprepared", "-c16", "-j2", "-T" + seconds).length;
          long[] alone = database.pgbench(script, "-Mprepared", "-T" + seconds);
          database.psql("update " + table + " set n = -1", "vacuum " + table);
          long startNanos = System.nanoTime();
          database.psql("update " + table + " set n = 0");
          double bulkSeconds = (System.nanoTime() - startNanos) / 1e9;
          database.psql("vacuum " + table);
          database.awaitMemoryOf(cluster);
          Misses misses =
              table.equals("plain")
                  ? selects(database)
                  : misses(
                      database,
                      id -> client.get(Key.of("sql/t/" + id)).value().toUtf8().equals(ROW));
          figures.row(
              run == 0 ? "warm-up" : run,
              table,
              "%.2f ms".formatted(alone[alone.length / 2] / 1e3),
              "%,d".formatted(commits / seconds),
              "%.2f s".formatted(bulkSeconds),
              "%.0f us"
                  .formatted(
                      medianReadNanos(client, table.equals("plain") ? "own/t/" : "sql/t/") / 1e3),
              "%.0f us".formatted(misses.medianNanos() / 1e3),
              "%.0f us".formatted(misses.cpuNanos() / 1e3));
        }
      }
      IO.println(
          "PostgreSQL "
              + database.version()
              + "; medians; the plain rows' hits are of ordinary keys, and their misses are"
              + " prepared SELECTs");
      figures.print();

      CatalogCheck.load(database, admin);
      database.awaitMemoryOf(cluster);
      try (RangefenceClient application = cluster.newClient()) {
        CatalogCheck.measure(database.url(), application, runs, seconds).print();
      }
    }
    return Exit.DONE;
  }

  private static Misses selects(ApplicationDatabase database) throws SQLException {
    try (Connection connection = DriverManager.getConnection(database.primaryUrl());
        PreparedStatement select =
            connection.prepareStatement("select n from plain where id = ?")) {
      return misses(
          database,
          id -> {
            select.setInt(1, id);
            try (ResultSet row = select.executeQuery()) {
              return row.next() && row.getInt(1) == 0;
            }
          });
    }
  }

  /** One at a time, so that none shares a statement. */
  private static Misses misses(ApplicationDatabase database, RowReader reader) throws SQLException {
    long[] nanos = new long[MISSES];
    Duration before = database.cpuTime();
    for (int i = 0; i < MISSES; i++) {
      long startNanos = System.nanoTime();
      if (!reader.isRight(ROWS - i)) {
        throw new ClusterException("a wrong answer for row " + (ROWS - i));
      }
      nanos[i] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    return new Misses(nanos[MISSES / 2], database.cpuTime().minus(before).toNanos() / MISSES);
  }

  private static long medianReadNanos(RangefenceClient client, String prefix) {
    RandomGenerator random = new SplittableRandom(1);
    long[] nanos = new long[READS];
    for (int i = 0; i < READS; i++) {
      List<Key> keys =
          random.ints(KEYS_PER_READ, 1, HOT_KEYS + 1).mapToObj(id -> Key.of(prefix + id)).toList();
      long startNanos = System.nanoTime();
      List<Versioned> answers = client.getAll(keys);
      nanos[i] = System.nanoTime() - startNanos;
      if (!answers.stream().allMatch(answer -> answer.value().toUtf8().equals(ROW))) {
        throw new ClusterException("a wrong answer for " + keys);
      }
    }
    Arrays.sort(nanos);
    return nanos[READS / 2];
  }
}
