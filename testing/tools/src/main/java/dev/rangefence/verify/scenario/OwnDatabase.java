package dev.rangefence.verify.scenario;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cluster.ClusterException;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL for a scenario that fails it over or restores it. It has any number of named data
 * folders. The primary is always at one address, whichever folder it runs on.
 */
public final class OwnDatabase implements AutoCloseable {
  /** The folder that it starts on. */
  public static final String FIRST = "first";

  private final ReservedPorts ports = ReservedPorts.any(2);
  private final Path root;
  private final String url;
  private @Nullable LocalPostgres primary;
  private @Nullable LocalPostgres standby;

  OwnDatabase() throws IOException {
    root = Files.createTempDirectory("rangefence-postgres-");
    primary = LocalPostgres.start(root.resolve(FIRST), ports.port(0), List.of());
    url = primary.url();
  }

  String url() {
    return url;
  }

  /** Starts the primary, with settings of the form {@code name=value}. */
  public void start(String folder, String... settings) {
    primary = LocalPostgres.start(root.resolve(folder), ports.port(0), List.of(), settings);
  }

  /** Starts a standby of the primary, on a folder that is a copy of the primary's. */
  public void startStandby(String folder) {
    markAsStandby(folder);
    String upstream =
        "primary_conninfo='host=127.0.0.1 port=%d user=rangefence'".formatted(ports.port(0));
    standby = LocalPostgres.start(root.resolve(folder), ports.port(1), List.of(), upstream);
  }

  /** Makes a stopped standby the primary, on a new timeline. */
  public void promote(String folder) {
    markAsStandby(folder);
    start(folder);
    requireNonNull(primary).promote();
  }

  private void markAsStandby(String folder) {
    try {
      Files.writeString(root.resolve(folder).resolve("data/standby.signal"), "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies a folder that is not in use. Unlike the JDK, {@code cp} keeps the files' owner. */
  public void copy(String from, String to) {
    try {
      Process copy =
          new ProcessBuilder("cp", "-a", root.resolve(from).toString(), root.resolve(to).toString())
              .inheritIO()
              .start();
      if (copy.onExit().join().exitValue() != 0) {
        throw new ClusterException("cannot copy the database's folder");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void crashPrimary() {
    if (primary != null) {
      primary.close();
      primary = null;
    }
  }

  public void crashStandby() {
    if (standby != null) {
      standby.close();
      standby = null;
    }
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      crashStandby();
      crashPrimary();
      PathUtils.deleteDirectory(root);
    }
  }
}
