package dev.rangefence.bench.groups;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.rangefence.bench.groups.Checking.Figures;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteException;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.link.Role;
import dev.rangefence.postgres.LocalPostgres;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Loads one {@link Realm} into a cluster and into PostgreSQL, and asks them in turn. */
@Command(
    name = "groups",
    description = "Times a permission check through nested groups, beside a recursive SQL query.",
    showDefaultValues = true)
public final class GroupsCommand implements Callable<Integer> {
  private static final int HOT_USERS = 200;
  private static final int HOT_TABLES = 500;
  private static final int CROWD = 16;
  private static final int MAX_CALLERS = 64;
  private static final int MAX_USERS = 1_000_000;

  /** The auditor's tables and their pages must fit one snapshot. */
  private static final int MAX_TABLES = 130_000;

  /** What is asked. */
  enum Part {
    HOT,
    ALL,
    VISIBLE
  }

  /** The wrong answers include those of the warm-up. */
  record Row(Part part, String system, List<Figures> runs, long wrongAnswers) {}

  private record Shape(Part part, String name, int processes, int callers) {}

  private record Language(
      String name, String program, String gateway, Realm realm, Catalogs keys, CatalogsInSql sql) {
    Scripts start(int processes, int callers) throws IOException {
      Scripts.Setup setup =
          new Scripts.Setup(name, callers, gateway, sql.url(), CatalogsInSql.LOAD);
      return new Scripts(program, setup, processes, realm);
    }
  }

  @Option(names = "--users", paramLabel = "N", description = "Users, each in about 11 groups.")
  int users = 10_000;

  @Option(names = "--tables", paramLabel = "N", description = "Tables, of 1.7 KB each.")
  int tables = 50_000;

  @Option(
      names = "--parts",
      split = ",",
      paramLabel = "PART",
      description =
          "hot: one caller checks 200 users against 500 tables. all: --callers check any user"
              + " against any table. visible: one caller lists every table for a user who may see"
              + " them all.")
  List<Part> parts = List.of(Part.values());

  @Option(
      names = "--callers",
      paramLabel = "N",
      description = "Blocking callers, in the part 'all'.")
  int callers = 8;

  @Option(names = "--copy-mib", paramLabel = "N", description = "The client's memory for copies.")
  int copyMib = 256;

  @Option(names = "--runs", paramLabel = "N", description = "Runs of each system, in turn.")
  int runs = 3;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      defaultValue = "3s",
      description = "The length of a run.")
  Duration duration = Duration.ZERO;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      defaultValue = "60s",
      description = "How long the client with copies checks any user against any table at first.")
  Duration warmUp = Duration.ZERO;

  @Option(
      names = "--python",
      paramLabel = "PROGRAM",
      description =
          "Time the check from this Python too. It needs rangefence, psycopg2 and asyncpg.")
  @Nullable String python;

  @Option(
      names = "--node",
      paramLabel = "PROGRAM",
      description = "Time the check from this Node too. It needs rangefence, redis and pg.")
  @Nullable String node;

  @Option(names = "--json", description = "Print JSON instead of the table.")
  boolean json;

  @Spec CommandSpec command;

  @Override
  public Integer call()
      throws IOException, SQLException, WriteException, ExecutionException, InterruptedException {
    require(users >= 1 && users <= MAX_USERS, "--users must be from 1 to 1,000,000");
    require(tables >= 1 && tables <= MAX_TABLES, "--tables must be from 1 to 130,000");
    require(callers >= 1 && callers <= MAX_CALLERS, "--callers must be from 1 to 64");
    require(runs >= 1 && copyMib >= 0, "--runs must be at least 1, and --copy-mib at least 0");
    Map<String, String> programs = new LinkedHashMap<>();
    if (python != null) {
      programs.put("python", python);
      programs.put("asyncio", python);
    }
    if (node != null) {
      programs.put("node", node);
    }
    require(programs.isEmpty() || LocalPostgres.available(), "--python and --node need PostgreSQL");
    Realm realm = new Realm(users, tables, ThreadLocalRandom.current().nextLong());
    List<Row> rows = new ArrayList<>();
    try (LocalCluster cluster =
            LocalCluster.temporary(
                ClusterSpec.defaults().withCount(Role.GATEWAY, programs.isEmpty() ? 0 : 1));
        RangefenceClient copying =
            cluster.clientBuilder().copyMemoryBytes((long) copyMib << 20).build();
        RangefenceClient bare = cluster.clientBuilder().copies(Copies.NONE).build();
        CatalogsInSql sql = LocalPostgres.available() ? new CatalogsInSql(callers) : null) {
      List<Long> pids = cluster.nodes().stream().map(node -> node.pid().orElseThrow()).toList();
      CatalogsAsKeys keys = new CatalogsAsKeys(copying, pids);
      Map<String, Catalogs> systems = new LinkedHashMap<>();
      systems.put("rangefence", keys);

      progress().printf("loading %,d users and %,d tables%n", users, tables);
      keys.fill(realm);
      if (sql == null) {
        progress().println("PostgreSQL is not installed, so SQL is left out");
      } else {
        sql.fill(realm);
        systems.put("sql", sql);
      }
      List<Language> languages =
          sql == null ? List.of() : languages(programs, cluster, realm, keys, sql);
      if (!languages.isEmpty()) {
        rows.add(onColdCluster(languages.getFirst()));
      }
      Checking warming = new Checking(realm, keys, users, tables);
      rows.add(
          new Row(
              Part.ALL,
              "warming up",
              List.of(warming.check(MAX_CALLERS, warmUp)),
              warming.wrongAnswers()));
      for (Part part : parts) {
        progress().println("measuring " + part);
        rows.addAll(measure(part, realm, systems));
      }
      rows.addAll(fromScripts(languages));
      // Last, since the sharder answers this load with moves, which end the other client's leases.
      for (Part part : parts) {
        rows.addAll(measure(part, realm, Map.of("no copies", new CatalogsAsKeys(bare, pids))));
      }
    }
    print(rows);
    return rows.stream().anyMatch(row -> row.wrongAnswers() > 0) ? 1 : 0;
  }

  private static List<Language> languages(
      Map<String, String> programs,
      LocalCluster cluster,
      Realm realm,
      Catalogs keys,
      CatalogsInSql sql) {
    List<Language> languages = new ArrayList<>();
    programs.forEach((name, program) -> {
      String gateway = "redis://" + cluster.nodes(Role.GATEWAY).getFirst().address();
      languages.add(new Language(name, program, gateway, realm, keys, sql));
    });
    return languages;
  }

  /** The first reads of the cluster and its gateway. No run is left out. */
  private Row onColdCluster(Language language)
      throws IOException, SQLException, WriteException, InterruptedException {
    try (Scripts scripts = language.start(1, 1)) {
      List<Figures> figures = new ArrayList<>();
      while (figures.size() < runs) {
        scripts.deal(users, tables);
        figures.add(scripts.run(false, duration, language.keys));
      }
      return new Row(Part.ALL, language.name + ", cold cluster", figures, scripts.wrongAnswers());
    }
  }

  /**
   * For the hot check, each language has one caller, then {@link #CROWD} in one process, then as
   * many processes. For any user and table it has one caller.
   */
  private List<Row> fromScripts(List<Language> languages)
      throws IOException, SQLException, WriteException, InterruptedException {
    List<Shape> shapes =
        List.of(
            new Shape(Part.HOT, "", 1, 1),
            new Shape(Part.HOT, ", " + CROWD + " callers", 1, CROWD),
            new Shape(Part.HOT, ", " + CROWD + " processes", CROWD, 1),
            new Shape(Part.ALL, "", 1, 1));
    List<Row> rows = new ArrayList<>();
    for (Shape shape : shapes.stream().filter(it -> parts.contains(it.part)).toList()) {
      for (Language language : languages) {
        progress().println("measuring " + shape.part + " from " + language.name + shape.name);
        try (Scripts scripts = language.start(shape.processes, shape.callers)) {
          if (rows.isEmpty()) {
            deal(scripts, shape.part);
            scripts.run(false, warmUp, language.keys);
          }
          rows.addAll(inTurns(scripts, shape, language));
        }
      }
    }
    return rows;
  }

  private void deal(Scripts scripts, Part part) throws IOException {
    scripts.deal(part == Part.HOT ? HOT_USERS : users, part == Part.HOT ? HOT_TABLES : tables);
  }

  private List<Row> inTurns(Scripts scripts, Shape shape, Language language)
      throws IOException, SQLException, WriteException, InterruptedException {
    List<Figures> byKeys = new ArrayList<>();
    List<Figures> bySql = new ArrayList<>();
    for (int run = 0; run <= runs; run++) {
      deal(scripts, shape.part);
      byKeys.add(scripts.run(false, duration, language.keys));
      bySql.add(scripts.run(true, duration, language.sql));
    }
    String name = language.name + shape.name;
    return List.of(
        new Row(shape.part, name, byKeys.subList(1, runs + 1), scripts.wrongAnswers()),
        new Row(shape.part, name + ", sql", bySql.subList(1, runs + 1), scripts.wrongAnswers()));
  }

  /** Each system's first run only warms it up. */
  private List<Row> measure(Part part, Realm realm, Map<String, Catalogs> systems)
      throws SQLException, WriteException, ExecutionException, InterruptedException {
    record Entrant(String name, Checking checking, List<Figures> runs) {}
    boolean hot = part == Part.HOT;
    List<Entrant> entrants = new ArrayList<>();
    systems.forEach((name, system) -> {
      Checking checking =
          new Checking(realm, system, hot ? HOT_USERS : users, hot ? HOT_TABLES : tables);
      entrants.add(new Entrant(name, checking, new ArrayList<>()));
    });
    for (int run = 0; run <= runs; run++) {
      for (Entrant each : entrants) {
        each.runs.add(
            part == Part.VISIBLE
                ? each.checking.listAllVisible(duration)
                : each.checking.check(hot ? 1 : callers, duration));
      }
    }
    return entrants.stream()
        .map(each ->
            new Row(part, each.name, each.runs.subList(1, runs + 1), each.checking.wrongAnswers()))
        .toList();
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
    String line = "%-8s %-26s %18s %20s %22s %22s %17s %11s %6s%n";
    out.printf(
        line,
        "part",
        "system",
        "p50 µs",
        "p99 µs",
        "per second",
        "per core-second",
        "commands per 100",
        "answers",
        "wrong");
    for (Row row : rows) {
      out.printf(
          line,
          row.part(),
          row.system(),
          ofEachRun(row, Figures::p50Micros),
          ofEachRun(row, Figures::p99Micros),
          ofEachRun(row, Figures::perSecond),
          ofEachRun(row, Figures::perCoreSecond),
          ofEachRun(row, run -> 100.0 * run.gatewayCommands() / run.answers()),
          row.runs().stream().mapToLong(Figures::answers).sum(),
          row.wrongAnswers());
    }
  }

  private static String ofEachRun(Row row, ToDoubleFunction<Figures> figure) {
    return row.runs().stream()
        .mapToDouble(figure)
        .mapToObj(number -> (number < 100 ? "%.1f" : "%.0f").formatted(number))
        .collect(Collectors.joining(" "));
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new ParameterException(command.commandLine(), problem);
    }
  }

  private PrintWriter progress() {
    return command.commandLine().getErr();
  }
}
