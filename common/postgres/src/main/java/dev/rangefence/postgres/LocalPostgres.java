package dev.rangefence.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A throw-away PostgreSQL server on loopback, for tests, fault scenarios and the benchmark. */
public final class LocalPostgres implements AutoCloseable {
  private static final Path DEBIAN_VERSIONS = Path.of("/usr/lib/postgresql");
  private static final List<String> PROGRAMS =
      List.of("initdb", "pg_ctl", "pg_basebackup", "pg_dump");
  private static final boolean ROOT = "root".equals(System.getProperty("user.name"));

  /** PostgreSQL refuses to run as root. */
  private static final String UNPRIVILEGED = "nobody";

  private final Path programs;
  private final Path folder;
  private final int port;
  private final Thread onExit = new Thread(this::stop);

  private LocalPostgres(Path programs, Path folder, int port) {
    this.programs = programs;
    this.folder = folder;
    this.port = port;
  }

  /** Whether the server's programs are on the PATH, or where Debian puts them. */
  public static boolean available() {
    return programs().isPresent();
  }

  /**
   * Starts a server on the data in {@code folder}, which it creates if need be. Under root the
   * server runs as {@code nobody}, for whom the folder is made reachable from its parent.
   *
   * @param prefix a command to start it through, such as {@code taskset -c 0-3}
   * @param settings each as {@code name=value}
   */
  public static LocalPostgres start(
      Path folder, int port, List<String> prefix, String... settings) {
    Path programs =
        programs().orElseThrow(() -> new UnfitDatabaseException("PostgreSQL is not installed"));
    LocalPostgres server = new LocalPostgres(programs, folder.toAbsolutePath(), port);
    try {
      server.initialize();
      Files.writeString(
          server.folder.resolve("data/postgresql.auto.conf"),
          "port=%d%nlisten_addresses='127.0.0.1'%nunix_socket_directories=''%n%s%n"
              .formatted(port, String.join("\n", settings)));
      Runtime.getRuntime().addShutdownHook(server.onExit);
      server.run(prefix, "pg_ctl", "start", "--wait", "-D", "data", "-l", "server.log");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start PostgreSQL: " + e.getMessage(), e);
    }
    return server;
  }

  public String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=rangefence";
  }

  public int port() {
    return port;
  }

  /** The process whose children are the rest of the server. */
  public long pid() {
    try {
      return Long.parseLong(Files.readAllLines(folder.resolve("data/postmaster.pid")).getFirst());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Takes a base backup into {@code target}, on which {@link #start} can start a server.
   *
   * @param standby whether that server is to be a standby. Give it {@link #asPrimary} to follow.
   */
  public void backUpTo(Path target, boolean standby) {
    try {
      makeFolder(target);
      Path data = target.toAbsolutePath().resolve("data");
      runClient("pg_basebackup", "-D", data.toString(), "--checkpoint=fast", "--no-sync");
      if (standby) {
        Files.createFile(data.resolve("standby.signal"));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The setting that makes a standby follow this server. */
  public String asPrimary() {
    return "primary_conninfo='host=127.0.0.1 port=" + port + " user=rangefence'";
  }

  /**
   * Makes this standby a primary. A query could not: the replay that it waits for may have to
   * cancel it.
   */
  public void promote() {
    try {
      run(List.of(), "pg_ctl", "promote", "--wait", "-D", "data");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a client program such as {@code pg_dump} against this server, in the server's folder. */
  public void runClient(String program, String... arguments) {
    List<String> all = new ArrayList<>(List.of("-h127.0.0.1", "-p" + port, "-Urangefence"));
    all.addAll(List.of(arguments));
    try {
      run(List.of(), program, all.toArray(String[]::new));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs {@code text} as any other program would, and returns the first value that it gives. */
  public String sql(String text) {
    try (Connection connection = DriverManager.getConnection(url());
        Statement statement = connection.createStatement()) {
      if (!statement.execute(text)) {
        return "";
      }
      ResultSet row = statement.getResultSet();
      return row.next() ? String.valueOf(row.getString(1)) : "";
    } catch (SQLException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  /** Stops the server as a crash would, and keeps its data. */
  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(onExit);
    stop();
  }

  private void stop() {
    try {
      if (Files.exists(folder.resolve("data/postmaster.pid"))) {
        run(List.of(), "pg_ctl", "stop", "--wait", "-D", "data", "-m", "immediate");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void initialize() throws IOException {
    if (Files.exists(folder.resolve("data"))) {
      return;
    }
    makeFolder(folder);
    run(List.of(), "initdb", "-D", "data", "-U", "rangefence", "-A", "trust", "--no-sync");
  }

  private static void makeFolder(Path folder) throws IOException {
    Files.createDirectories(folder);
    if (ROOT) {
      Files.setOwner(
          folder,
          folder
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED));
      Path parent = folder.resolve("..");
      var permissions = Files.getPosixFilePermissions(parent);
      permissions.addAll(PosixFilePermissions.fromString("--------x"));
      Files.setPosixFilePermissions(parent, permissions);
    }
  }

  private void run(List<String> prefix, String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(prefix);
    if (ROOT) {
      command.addAll(List.of("runuser", "-u", UNPRIVILEGED, "--"));
    }
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(program + " failed in " + folder + ": " + output);
    }
  }

  /** The folder with the server's programs. */
  public static Optional<Path> programs() {
    File[] versions = DEBIAN_VERSIONS.toFile().listFiles();
    return Stream.concat(
            Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .map(Path::of),
            Stream.of(versions == null ? new File[0] : versions)
                .sorted(Comparator.reverseOrder())
                .map(version -> version.toPath().resolve("bin")))
        .filter(bin -> PROGRAMS.stream().map(bin::resolve).allMatch(Files::isExecutable))
        .findFirst();
  }
}
