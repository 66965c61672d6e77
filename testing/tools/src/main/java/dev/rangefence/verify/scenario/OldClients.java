package dev.rangefence.verify.scenario;

import static java.util.stream.Collectors.joining;

import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.Release;
import dev.rangefence.core.link.Role;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.HistoryFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** An older release's clients: its own {@code verify record}, on the keys of this run's load. */
final class OldClients implements AutoCloseable {
  /** For its last operations to end, and for reading storage back. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Path file;
  private final Path log;
  private final Duration duration;
  private final long endNanos;
  private final Run run;
  private final Process process;

  /** Returns once it is about to connect. It stops by itself after {@code duration}. */
  OldClients(Run run, Release release, String name, Duration duration) throws IOException {
    this.run = run;
    this.duration = duration;
    file = run.cluster().folder().resolve(name + ".gz");
    log = Files.createDirectories(run.settings().folder().resolve("logs")).resolve(name + ".log");
    List<String> arguments =
        List.of(
            "verify",
            "record",
            file.toString(),
            "--connect="
                + run.cluster().addresses(Role.CONTROLLER).stream()
                    .map(String::valueOf)
                    .collect(joining(",")),
            "--run=" + run.cluster().name(),
            "--for=" + duration.toSeconds() + "s");
    process =
        release
            .command(List.of(), arguments)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    run.await(name + " have started", () -> Files.exists(file) || !process.isAlive());
    endNanos = run.recorder().nanos() + duration.toNanos();
  }

  /** Whether it will certainly send operations for that long yet. */
  boolean goesOnFor(Duration time) {
    return endNanos - run.recorder().nanos() > time.toNanos();
  }

  /** Waits for its end. */
  History history() {
    Process ended =
        process.onExit().orTimeout(duration.plus(PATIENCE).toSeconds(), TimeUnit.SECONDS).join();
    if (ended.exitValue() != 0) {
      throw new ClusterException("the old release's clients failed; see " + log);
    }
    try {
      return HistoryFile.read(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
