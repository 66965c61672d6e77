package dev.rangefence.bench;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.front.FrontAdmin;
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
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** What hits and misses cost. Reads go one at a time, so that no two share a statement. */
record FrontedReadCosts(ApplicationDatabase database, RangefenceClient client) {
  private static final int HOT_KEYS = 1000;
  private static final int KEYS_PER_READ = 8;
  private static final int READS = 10_000;
  private static final String ROW = "[{\"n\":0}]";

  /** Of one read. */
  private record Cost(long medianNanos, long cpuNanos) {
    void addTo(Table figures, int run, String read) {
      figures.row(
          run, read, "%.0f us".formatted(medianNanos / 1e3), "%.0f us".formatted(cpuNanos / 1e3));
    }
  }

  private interface Read {
    boolean isRight(int number) throws SQLException;
  }

  static Table measure(
      ApplicationDatabase database, LocalCluster cluster, FrontAdmin admin, int runs)
      throws IOException, SQLException {
    try (RangefenceClient client = cluster.clientBuilder().copies(Copies.NONE).build()) {
      for (int id = 1; id <= HOT_KEYS; id++) {
        client.putAsync(Key.of("own/t/" + id), Bytes.utf8(ROW)).join();
      }
      FrontedReadCosts costs = new FrontedReadCosts(database, client);
      Table figures = new Table("RUN", "READ", "TIME", "CPU IN THE DATABASE");
      costs.misses(); // The warm-up.
      costs.hits("sql/t/");
      for (int run = 1; run <= runs; run++) {
        costs.hits("own/t/").addTo(figures, run, "8 hits, ordinary");
        costs.hits("sql/t/").addTo(figures, run, "8 hits, fronted");
        admin.pause("t"); // It also empties the cache.
        costs.misses().addTo(figures, run, "a read of a paused table");
        admin.resume("t");
        database.awaitMemoryOf(cluster);
        Cost miss = costs.misses();
        miss.addTo(figures, run, "a miss");
        costs.selects(0).addTo(figures, run, "a SELECT");
        costs.selects(miss.medianNanos()).addTo(figures, run, "a SELECT, paced as the misses");
      }
      return figures;
    }
  }

  private Cost hits(String prefix) throws IOException, SQLException {
    RandomGenerator random = new SplittableRandom(1);
    return costOf(
        0,
        _ -> {
          List<Key> keys =
              random
                  .ints(KEYS_PER_READ, 1, HOT_KEYS + 1)
                  .mapToObj(id -> Key.of(prefix + id))
                  .toList();
          return client.getAll(keys).stream().allMatch(FrontedReadCosts::isRow);
        });
  }

  private Cost misses() throws IOException, SQLException {
    return costOf(0, number -> isRow(client.get(Key.of("sql/t/" + coldId(number)))));
  }

  private static int coldId(int number) {
    return FrontBenchCommand.ROWS - number;
  }

  private static boolean isRow(Versioned answer) {
    return answer.value().toUtf8().equals(ROW);
  }

  private Cost selects(long periodNanos) throws IOException, SQLException {
    try (Connection connection = DriverManager.getConnection(database.primaryUrl());
        PreparedStatement select =
            connection.prepareStatement("select n from plain where id = ?")) {
      return costOf(
          periodNanos,
          number -> {
            select.setInt(1, coldId(number));
            try (ResultSet row = select.executeQuery()) {
              return row.next() && row.getInt(1) == 0;
            }
          });
    }
  }

  /** A process that sleeps between requests pays more for each, so the period matters. */
  private Cost costOf(long periodNanos, Read read) throws IOException, SQLException {
    long[] nanos = new long[READS];
    Duration before = database.cpuTime();
    long firstNanos = System.nanoTime();
    for (int i = 0; i < READS; i++) {
      LockSupport.parkNanos(firstNanos + i * periodNanos - System.nanoTime());
      long startNanos = System.nanoTime();
      if (!read.isRight(i)) {
        throw new ClusterException("a wrong answer to read " + i);
      }
      nanos[i] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    return new Cost(nanos[READS / 2], database.cpuTime().minus(before).toNanos() / READS);
  }
}
