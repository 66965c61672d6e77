package dev.rangefence.bench.groups;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.bench.deploy.Usage;
import dev.rangefence.bench.groups.Checking.Figures;
import dev.rangefence.client.WriteException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Processes in Python or Node, which time the check through a gateway or in SQL when told.
 * Meanwhile one user after another joins and leaves a group that has no grants.
 */
final class Scripts implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int QUESTIONS = 20_000;

  /** {@code callers} are the threads or tasks of each process. */
  record Setup(String language, int callers, String gateway, String database, String sql) {}

  /** {@code question} has a user and the three names of a table. */
  record Case(List<Object> question, boolean allowed) {}

  /** {@code properties} are by a table's own name. */
  record Cases(List<Case> cases, Map<String, String> properties) {}

  record Order(boolean sql, double seconds) {}

  /** {@code commands} are those that the gateway has taken meanwhile, from anybody. */
  record Report(double p50Micros, double p99Micros, long answers, long wrong, long commands) {}

  private final String program;
  private final Realm realm;
  private final List<Process> processes = new ArrayList<>();
  private int users;
  private long wrongAnswers;

  Scripts(String program, Setup setup, int count, Realm realm) throws IOException {
    this.program = program;
    this.realm = realm;
    boolean node = setup.language.equals("node");
    String script =
        IOUtils.resourceToString(
            "/dev/rangefence/bench/groups/check." + (node ? "js" : "py"), UTF_8);
    ProcessBuilder builder =
        new ProcessBuilder(program, node ? "-e" : "-c", script).redirectError(Redirect.INHERIT);
    while (processes.size() < count) {
      processes.add(builder.start());
    }
    tellAll(setup);
  }

  long wrongAnswers() {
    return wrongAnswers;
  }

  /** Gives the processes new questions, about the first so many users and tables. */
  void deal(int firstUsers, int firstTables) throws IOException {
    users = Math.min(firstUsers, realm.users());
    List<Case> cases = new ArrayList<>();
    Map<String, String> properties = new HashMap<>();
    while (cases.size() < QUESTIONS) {
      int user = ThreadLocalRandom.current().nextInt(users);
      int table = ThreadLocalRandom.current().nextInt(Math.min(firstTables, realm.tables()));
      Realm.Question it = realm.question(user, table);
      boolean allowed = realm.allows(user, true, table);
      cases.add(new Case(List.of(it.user(), it.catalog(), it.namespace(), it.table()), allowed));
      if (allowed) {
        properties.put(it.table(), realm.properties(table));
      }
    }
    tellAll(new Cases(cases, properties));
    hearAll();
  }

  /** The percentiles are those of the slowest process. */
  Figures run(boolean sql, Duration time, Catalogs system)
      throws IOException, SQLException, WriteException, InterruptedException {
    long cpuNanosBefore = cpuNanos(system);
    tellAll(new Order(sql, time.toMillis() / 1e3));
    for (long endNanos = System.nanoTime() + time.toNanos(); System.nanoTime() - endNanos < 0; ) {
      int user = ThreadLocalRandom.current().nextInt(users);
      for (boolean joins : List.of(true, false)) {
        system.set(realm.inGroupWithNoGrants(user), joins);
        Thread.sleep(Checking.BETWEEN_CHANGES);
      }
    }
    List<Report> reports = new ArrayList<>();
    for (String line : hearAll()) {
      reports.add(JSON.readValue(line, Report.class));
    }
    wrongAnswers += reports.stream().mapToLong(Report::wrong).sum();
    long answers = reports.stream().mapToLong(Report::answers).sum();
    return new Figures(
        reports.stream().mapToDouble(Report::p50Micros).max().orElseThrow(),
        reports.stream().mapToDouble(Report::p99Micros).max().orElseThrow(),
        answers * 1e9 / Math.max(1, time.toNanos()),
        answers * 1e9 / Math.max(1, cpuNanos(system) - cpuNanosBefore),
        answers,
        reports.stream().mapToLong(Report::commands).max().orElseThrow());
  }

  private List<String> hearAll() throws IOException {
    List<String> lines = new ArrayList<>();
    for (Process process : processes) {
      String line = process.inputReader(UTF_8).readLine();
      if (line == null) {
        throw failure(null);
      }
      lines.add(line);
    }
    return lines;
  }

  private long cpuNanos(Catalogs system) {
    return Usage.cpuNanos(system.serverPids())
        + Usage.cpuNanos(processes.stream().map(Process::pid).toList());
  }

  private void tellAll(Object message) throws IOException {
    String line = JSON.writeValueAsString(message) + "\n";
    try {
      for (Process process : processes) {
        process.outputWriter(UTF_8).append(line).flush();
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private IOException failure(@Nullable IOException cause) {
    return new IOException(program + " failed. --help names the packages that it needs", cause);
  }

  @Override
  public void close() {
    processes.forEach(Process::destroy);
  }
}
