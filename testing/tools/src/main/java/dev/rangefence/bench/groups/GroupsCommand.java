package dev.rangefence.bench.groups;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.sun.management.HotSpotDiagnosticMXBean;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.link.Role;
import dev.rangefence.postgres.LocalPostgres;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * One thread asks, over and over, whether a user may read two tables. The user's farthest group has
 * a grant on one of them, which moves to the other before each run, so a stale answer is a wrong
 * one.
 */
@Command(
    name = "groups",
    description =
        "Times the example catalog's permission check through nested groups, beside sets in one"
            + " value and a recursive SQL query.",
    showDefaultValues = true)
public final class GroupsCommand implements Callable<Integer> {
  private static final int MAX_GROUPS = 1000;
  private static final long HEAP_BYTES = 256 << 20;

  /** Over all runs. Steps are the reads of a check that follow one another. */
  record Row(
      int groups,
      int levels,
      String form,
      double p50Micros,
      double p99Micros,
      double steps,
      long checks,
      long wrongAnswers) {}

  private record Way(String name, Form form, LongSupplier queries) {}

  @Option(names = "--groups", split = ",", paramLabel = "N", description = "The user's groups.")
  List<Integer> groups = List.of(3, 25, 241);

  @Option(names = "--runs", paramLabel = "N", description = "Runs of each form, in turn.")
  int runs = 3;

  @Option(names = "--duration", paramLabel = "TIME", description = "The length of a run.")
  Duration duration = Duration.ofSeconds(2);

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Of all forms together, for each size.")
  Duration warmUp = Duration.ofSeconds(20);

  @Option(names = "--json", description = "Print JSON instead of the table.")
  boolean json;

  @Spec CommandSpec command;

  @Override
  public Integer call()
      throws IOException, SQLException, WriteException, ExecutionException, InterruptedException {
    if (runs < 1
        || !duration.isPositive()
        || groups.stream().anyMatch(n -> n < 1 || n > MAX_GROUPS)) {
      throw new ParameterException(
          command.commandLine(), "give at least one run of some length, and 1 to 1,000 groups");
    }
    if (!LocalPostgres.available()) {
      command.commandLine().getErr().println("PostgreSQL is not installed, so SQL is left out");
    }
    // Otherwise the heap grows for minutes, and the checks wait milliseconds for each new page.
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(HEAP_BYTES));
    List<Row> rows = new ArrayList<>();
    try (LocalCluster cluster =
            LocalCluster.temporary(ClusterSpec.defaults().withCount(Role.GATEWAY, 0));
        RangefenceClient hot = cluster.newClient();
        RangefenceClient cold = cluster.clientBuilder().copies(Copies.NONE).build();
        RecursiveQuery sql = LocalPostgres.available() ? new RecursiveQuery() : null) {
      List<Form> writers = new ArrayList<>(List.of(new SetsAsKeys(cold), new SetsInValues(cold)));
      List<Way> ways =
          new ArrayList<>(
              List.of(
                  new Way("keys, hot", new SetsAsKeys(hot), () -> hot.stats().queries()),
                  new Way("one value, hot", new SetsInValues(hot), () -> hot.stats().queries()),
                  new Way("keys, cold", new SetsAsKeys(cold), () -> cold.stats().queries()),
                  new Way(
                      "one value, cold", new SetsInValues(cold), () -> cold.stats().queries())));
      if (sql != null) {
        writers.add(sql);
        ways.add(new Way("sql", sql, () -> 0));
      }
      for (int count : groups.stream().distinct().toList()) {
        command.commandLine().getErr().printf("checking through %d groups%n", count);
        rows.addAll(measure(new Nesting(count), writers, ways));
      }
    }
    print(rows);
    return rows.stream().anyMatch(row -> row.wrongAnswers() > 0) ? 1 : 0;
  }

  private List<Row> measure(Nesting nesting, List<Form> writers, List<Way> ways)
      throws SQLException, WriteException, ExecutionException, InterruptedException {
    List<String> tables = List.of("orders-" + nesting.groups(), "pay-" + nesting.groups());
    for (Form writer : writers) {
      for (String table : tables) {
        writer.createTable(table);
        writer.setGrant(table, nesting.stranger(), true);
      }
      writer.addMembers(nesting);
    }
    List<Tally> tallies = ways.stream().map(way -> new Tally(nesting, way)).toList();
    grant(nesting, writers, tables, tables.getLast());
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> warming = new ArrayList<>();
      for (Tally tally : tallies) {
        warming.add(
            threads.submit(() -> {
              tally.run(tables, tables.getLast(), warmUp, false);
              return null;
            }));
      }
      for (Future<?> each : warming) {
        each.get();
      }
    }
    for (int run = 0; run < runs; run++) {
      String open = tables.get(run % 2);
      grant(nesting, writers, tables, open);
      for (Tally tally : tallies) {
        tally.run(tables, open, duration, true);
      }
    }
    return tallies.stream().map(Tally::row).toList();
  }

  private static void grant(Nesting nesting, List<Form> writers, List<String> tables, String open)
      throws SQLException, WriteException {
    for (Form writer : writers) {
      for (String table : tables) {
        writer.setGrant(table, nesting.farthest(), table.equals(open));
      }
    }
  }

  private static final class Tally {
    private final Nesting nesting;
    private final Way way;
    private final Histogram nanos = new Histogram(3);
    private long queries;
    private long wrong;

    Tally(Nesting nesting, Way way) {
      this.nesting = nesting;
      this.way = way;
    }

    void run(List<String> tables, String open, Duration time, boolean timed) throws SQLException {
      String user = nesting.user();
      long queriesBefore = way.queries().getAsLong();
      long endNanos = System.nanoTime() + time.toNanos();
      do {
        for (String table : tables) {
          long startNanos = System.nanoTime();
          boolean allowed = way.form().mayRead(user, table);
          if (timed) {
            nanos.recordValue(System.nanoTime() - startNanos);
          }
          wrong += allowed == table.equals(open) ? 0 : 1;
        }
      } while (System.nanoTime() - endNanos < 0);
      queries += timed ? way.queries().getAsLong() - queriesBefore : 0;
    }

    Row row() {
      return new Row(
          nesting.groups(),
          nesting.levels(),
          way.name(),
          nanos.getValueAtPercentile(50) / 1000.0,
          nanos.getValueAtPercentile(99) / 1000.0,
          Math.max(1, (double) queries / nanos.getTotalCount()),
          nanos.getTotalCount(),
          wrong);
    }
  }

  private void print(List<Row> rows) throws JsonProcessingException {
    PrintWriter out = command.commandLine().getOut();
    if (json) {
      out.println(
          new ObjectMapper()
              .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .writeValueAsString(Map.of("rows", rows)));
      return;
    }
    out.printf(
        "%6s %6s  %-16s %10s %10s %6s %11s %6s%n",
        "groups", "levels", "form", "p50 µs", "p99 µs", "steps", "checks", "wrong");
    for (Row row : rows) {
      out.printf(
          "%6d %6d  %-16s %,10.1f %,10.1f %6.1f %,11d %6d%n",
          row.groups(),
          row.levels(),
          row.form(),
          row.p50Micros(),
          row.p99Micros(),
          row.steps(),
          row.checks(),
          row.wrongAnswers());
    }
  }
}
