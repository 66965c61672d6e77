package dev.rangefence.bench.groups;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.bench.deploy.Usage;
import dev.rangefence.bench.groups.Checking.Figures;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Processes in Python or Node, which time the hot check through a gateway or in SQL when told. */
final class Scripts implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** {@code allowed} has a 1 or a 0 for each table. */
  record User(int id, String allowed) {}

  record Table(int index, List<String> path, String properties) {}

  /** The questions, and their right answers. */
  record HotSet(List<User> users, List<Table> tables) {
    static HotSet of(Realm realm, int users, int tables) {
      List<Table> hot =
          IntStream.range(0, Math.min(tables, realm.tables()))
              .mapToObj(table -> {
                Realm.Question it = realm.question(0, table);
                List<String> path = List.of(it.catalog(), it.namespace(), it.table());
                return new Table(table, path, realm.properties(table));
              })
              .toList();
      return new HotSet(
          IntStream.range(0, Math.min(users, realm.users()))
              .mapToObj(user ->
                  new User(
                      realm.question(user, 0).user(),
                      hot.stream()
                          .map(table -> realm.allows(user, true, table.index) ? "1" : "0")
                          .collect(Collectors.joining())))
              .toList(),
          hot);
    }
  }

  /** {@code callers} are the threads or tasks of each process. */
  record Setup(
      String language,
      int callers,
      String gateway,
      String database,
      String sql,
      List<User> users,
      List<Table> tables) {}

  record Order(boolean sql, double seconds) {}

  record Report(double p50Micros, double p99Micros, long answers, long wrong) {}

  private final String program;
  private final List<Process> processes = new ArrayList<>();
  private long wrongAnswers;

  Scripts(String program, Setup setup, int count) throws IOException {
    this.program = program;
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

  /** The percentiles are those of the slowest process. */
  Figures run(boolean sql, Duration time, Catalogs system) throws IOException {
    long cpuNanosBefore = cpuNanos(system);
    tellAll(new Order(sql, time.toMillis() / 1e3));
    List<Report> reports = new ArrayList<>();
    for (Process process : processes) {
      String line = process.inputReader(UTF_8).readLine();
      if (line == null) {
        throw failure(null);
      }
      reports.add(JSON.readValue(line, Report.class));
    }
    wrongAnswers += reports.stream().mapToLong(Report::wrong).sum();
    long answers = reports.stream().mapToLong(Report::answers).sum();
    return new Figures(
        reports.stream().mapToDouble(Report::p50Micros).max().orElseThrow(),
        reports.stream().mapToDouble(Report::p99Micros).max().orElseThrow(),
        answers * 1e9 / Math.max(1, cpuNanos(system) - cpuNanosBefore),
        answers);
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
