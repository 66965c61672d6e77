package dev.rangefence.cluster;

import static java.nio.file.StandardOpenOption.APPEND;

import dev.rangefence.core.link.Role;
import dev.rangefence.front.FrontAdmin;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** A throw-away PostgreSQL that stands for an application's own, and that a cluster can front. */
public final class ApplicationDatabase implements AutoCloseable {
  private static final String NAME = "app";
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final Path folder;
  private final ReservedPorts ports = ReservedPorts.any(3);
  private final List<String> settings;
  private final AtomicInteger runs = new AtomicInteger();
  private volatile LocalPostgres server;

  /**
   * @param settings each as {@code name=value}
   */
  public ApplicationDatabase(String... settings) throws IOException {
    if (!LocalPostgres.available()) {
      throw new ClusterException("this needs PostgreSQL's programs, such as initdb, on the PATH");
    }
    this.settings = List.of(settings);
    this.folder = Files.createTempDirectory("rangefence-front");
    this.server = start(0);
    server.sql("create database " + NAME + " encoding UTF8 template template0");
  }

  private LocalPostgres start(int host) {
    String[] all = settings.toArray(String[]::new);
    return LocalPostgres.start(folder.resolve("host" + host), ports.port(host), List.of(), all);
  }

  private int host() {
    return server.port() == ports.port(0) ? 0 : 1;
  }

  /** It names the host of {@link #failOver} too. */
  public String url() {
    return "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/%s?user=rangefence"
        .formatted(ports.port(0), ports.port(1), NAME);
  }

  public String primaryUrl() {
    return "jdbc:postgresql://127.0.0.1:%d/%s?user=rangefence".formatted(server.port(), NAME);
  }

  public ClusterSpec frontedBy(ClusterSpec cluster) {
    return cluster.withSetting(Role.CACHE, "front", url());
  }

  public String version() {
    return server.sql("show server_version");
  }

  /** What the server's processes have used, those that have ended too. It needs Linux. */
  public Duration cpuTime() throws IOException {
    String[] stat = Files.readString(Path.of("/proc/" + server.pid() + "/stat")).split(" ", -1);
    // Its own time and that of its ended children, in hundredths of a second.
    long ticks = Arrays.stream(stat, 13, 17).mapToLong(Long::parseLong).sum();
    return ProcessHandle.of(server.pid())
        .orElseThrow()
        .children()
        .flatMap(child -> child.info().totalCpuDuration().stream())
        .reduce(Duration.ofMillis(10 * ticks), Duration::plus);
  }

  /** Waits until every cache server serves every fronted table from memory. */
  public void awaitMemoryOf(LocalCluster cluster) {
    try (FrontAdmin admin = new FrontAdmin(url())) {
      Supplier<List<String>> problems =
          () ->
              Stream.concat(
                      admin.status().tables().stream()
                          .flatMap(it -> Stream.ofNullable(it.problem())),
                      cluster.nodes(Role.CACHE).stream().flatMap(node -> node.causes().stream()))
                  .toList();
      if (!Waiting.until(PATIENCE, () -> problems.get().isEmpty())) {
        throw new ClusterException("the tables are not served from memory: " + problems.get());
      }
    }
  }

  /** Runs psql with these commands, each a transaction unless it begins one. */
  public void psql(String... commands) {
    List<String> words = new ArrayList<>(List.of("-X", "-v", "ON_ERROR_STOP=1", "-d", NAME));
    Stream.of(commands).forEach(command -> words.addAll(List.of("-c", command)));
    server.runClient("psql", words.toArray(String[]::new));
  }

  /** Runs pgbench, and returns the microseconds of each transaction, sorted. Any error throws. */
  public long[] pgbench(String script, String... flags) {
    String run = "pgbench" + runs.incrementAndGet();
    Path home = folder.resolve("host" + host());
    try {
      Files.writeString(home.resolve(run), script);
      List<String> words = new ArrayList<>(List.of(flags));
      words.addAll(List.of("-n", "-f", run, "-l", "--log-prefix=" + run, NAME));
      server.runClient("pgbench", words.toArray(String[]::new));
      LongStream.Builder micros = LongStream.builder();
      try (DirectoryStream<Path> logs = Files.newDirectoryStream(home, run + ".*")) {
        for (Path log : logs) {
          Files.readAllLines(log)
              .forEach(line -> micros.add(Long.parseLong(line.split(" ", 4)[2])));
          Files.delete(log);
        }
      }
      return micros.build().sorted().toArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts PgBouncer in transaction mode at {@link #poolerPort}, before the present primary. */
  public Process startPooler() throws IOException {
    Path home = folder.resolve("host" + host());
    Path users = Files.writeString(home.resolve("users.txt"), "\"rangefence\" \"\"\n");
    Path file =
        Files.write(
            home.resolve("pgbouncer.ini"),
            List.of(
                "[databases]",
                NAME + " = host=127.0.0.1 port=" + server.port(),
                "[pgbouncer]",
                "listen_addr = 127.0.0.1",
                "listen_port = " + poolerPort(),
                "unix_socket_dir =",
                "auth_type = trust",
                "auth_file = " + users,
                "pool_mode = transaction"));
    if ("root".equals(System.getProperty("user.name"))) {
      Files.writeString(file, "user = nobody\n", APPEND);
    }
    return new ProcessBuilder("/usr/sbin/pgbouncer", "-q", file.toString()).inheritIO().start();
  }

  public int poolerPort() {
    return ports.port(2);
  }

  /** Stops the server with no warning, and starts it again. */
  public void crash() {
    server.close();
    server = start(host());
  }

  /** Crashes the server, and promotes a standby that lacks its last commits. */
  public void failOver() {
    LocalPostgres standby = newStandby();
    server.close();
    standby.promote();
    server = standby;
  }

  /** A primary that has been replaced, and is frozen until {@link #thaw}. */
  public static final class FormerPrimary implements AutoCloseable {
    private final LocalPostgres server;
    private final ProcessHandle postmaster;

    private FormerPrimary(LocalPostgres server) {
      this.server = server;
      this.postmaster = ProcessHandle.of(server.pid()).orElseThrow();
      signal("STOP");
    }

    private void signal(String name) {
      Signals.send(name, List.of(postmaster));
      Signals.send(name, postmaster.children().toList());
    }

    public void thaw() {
      signal("CONT");
    }

    @Override
    public void close() {
      thaw();
      server.close();
    }
  }

  /**
   * Freezes the server, and promotes a standby that lacks its last commits. The application leaves
   * the former primary for good, while Rangefence's sessions there stay open.
   */
  public FormerPrimary failOverFromAFreeze() {
    LocalPostgres standby = newStandby();
    server.sql("alter database " + NAME + " set default_transaction_read_only = on");
    server.sql(
        """
        select pg_terminate_backend(pid) from pg_stat_activity
        where datname = '%s' and not starts_with(application_name, 'rangefence')
        """
            .formatted(NAME));
    FormerPrimary former = new FormerPrimary(server);
    server = standby;
    try {
      standby.promote();
    } catch (RuntimeException e) {
      former.close();
      throw e;
    }
    return former;
  }

  private LocalPostgres newStandby() {
    Path home = folder.resolve("host" + (1 - host()));
    FileUtils.deleteQuietly(home.resolve("data").toFile());
    server.backUpTo(home, true);
    return start(1 - host());
  }

  public void saveLog(Path target) throws IOException {
    FileUtils.copyFile(folder.resolve("host" + host() + "/server.log").toFile(), target.toFile());
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      server.close();
      FileUtils.deleteDirectory(folder.toFile());
    }
  }
}
