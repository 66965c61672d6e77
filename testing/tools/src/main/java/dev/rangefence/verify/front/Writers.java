package dev.rangefence.verify.front;

import dev.rangefence.cluster.ApplicationDatabase;
import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs unmodified pgbench again and again, directly and through PgBouncer. */
final class Writers implements AutoCloseable {
  private static final String BUSY_PAIR =
      "\\set id random_zipfian(0, %d, 1.2)\n\\sleep 5 ms\nbegin;\n".formatted(Pairs.BUSY - 1)
          + Pairs.update("id = :id");

  /** Clients hold leases on these. */
  private static final String QUIET_PAIR =
      "\\set id random(%d, 31)\n\\sleep 100 ms\nbegin;\n".formatted(Pairs.BUSY)
          + Pairs.update("id = :id");

  private static final String SAVEPOINT =
      "savepoint s; update pairs set n = 9e18 where id = :id; set constraints all immediate;"
          + " rollback to s; commit;";
  private static final String PREPARED =
      """
      \\set gid random(1, 1000000000)
      prepare transaction 'g:gid';
      \\sleep 2 ms
      commit prepared 'g:gid';
      """;

  private final ApplicationDatabase database;
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder commits = new LongAdder();
  private final AtomicLong longestMicros = new AtomicLong();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  /** Odd while the database is down, when commits may fail. */
  private final AtomicInteger outages = new AtomicInteger();

  private Process pooler;
  private volatile boolean closed;

  Writers(ApplicationDatabase database) throws IOException {
    this.database = database;
    this.pooler = startPooler(database);
    // A thread each: preparing blocks it, perhaps behind DDL that waits for the other client.
    start(BUSY_PAIR + "commit;", "-c2", "-j2", "-Mprepared");
    start(BUSY_PAIR + "commit;", "-c2", "-p" + database.poolerPort());
    start(QUIET_PAIR + "commit;", "-c2", "-p" + database.poolerPort());
    start(BUSY_PAIR + SAVEPOINT);
    start(BUSY_PAIR + PREPARED);
  }

  private static Process startPooler(ApplicationDatabase database) throws IOException {
    Process started = database.startPooler();
    if (!Waiting.until(Duration.ofSeconds(10), () -> accepts(database.poolerPort()))) {
      started.destroyForcibly();
      throw new ClusterException("PgBouncer does not listen on port " + database.poolerPort());
    }
    return started;
  }

  /** Binding the port to see whether it is taken could take it from PgBouncer, which then exits. */
  private static boolean accepts(int port) {
    try (Socket probe = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return probe.isConnected();
    } catch (IOException notYet) {
      return false;
    }
  }

  private void start(String script, String... flags) {
    String[] all = Stream.concat(Stream.of(flags), Stream.of("-T2")).toArray(String[]::new);
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              while (!closed) {
                runOnce(script, all);
              }
            }));
  }

  private void runOnce(String script, String... flags) {
    int outagesBefore = outages.get();
    try {
      long[] micros = database.pgbench(script, flags);
      commits.add(micros.length);
      longestMicros.accumulateAndGet(LongStream.of(micros).max().orElse(0), Math::max);
    } catch (UncheckedIOException | NumberFormatException e) {
      if (outagesBefore % 2 == 0 && outages.get() == outagesBefore) {
        failures.add(String.valueOf(e.getMessage()));
      }
      Waiting.sleep(Duration.ofMillis(20));
    }
  }

  /** Commits may fail from now on. */
  void beginOutage() {
    outages.incrementAndGet();
  }

  /** A database is up again. */
  void endOutage() throws IOException {
    database.psql("insert into lives values (clock_timestamp())");
    pooler.destroyForcibly().onExit().join();
    pooler = startPooler(database);
    rollBackOrphans();
    outages.incrementAndGet();
  }

  /** Those from before the outage. A later one is not prepared until its closing has ended. */
  private void rollBackOrphans() {
    try (Connection connection = DriverManager.getConnection(database.primaryUrl());
        Statement find = connection.createStatement();
        ResultSet orphans =
            find.executeQuery("select gid from pg_prepared_xacts, lives where prepared < since")) {
      while (orphans.next()) {
        database.psql("rollback prepared '" + orphans.getString(1) + "'");
      }
    } catch (SQLException e) {
      throw new ClusterException("the database has not come back", e);
    }
  }

  long commits() {
    return commits.sum();
  }

  Duration longestCommit() {
    return Duration.ofNanos(1000 * longestMicros.get());
  }

  List<String> failures() {
    return List.copyOf(failures);
  }

  @Override
  public void close() {
    closed = true;
    if (!Waiting.until(Duration.ofSeconds(20), () -> threads.stream().noneMatch(Thread::isAlive))) {
      failures.add("a commit never ended");
    }
    pooler.destroyForcibly();
  }
}
