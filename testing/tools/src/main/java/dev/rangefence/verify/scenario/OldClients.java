package dev.rangefence.verify.scenario;

import static java.util.stream.Collectors.joining;

import dev.rangefence.cluster.Release;
import dev.rangefence.core.link.Role;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.HistoryFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;

/** An older release's clients and recorder, on the keys of this run's load. */
final class OldClients implements AutoCloseable {
  /** For its last operations to end, and for reading storage back. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Path file;
  private final Duration duration;
  private final long endNanos;
  private final Run run;
  private final ChildProcess child;
  private final long originNanos;

  /** Returns once it is about to connect. It stops by itself after {@code duration}. */
  OldClients(Run run, Release release, String name, Duration duration) throws IOException {
    this.run = run;
    this.duration = duration;
    file = run.cluster().folder().resolve(name + ".gz");
    String controllers =
        run.cluster().addresses(Role.CONTROLLER).stream()
            .map(String::valueOf)
            .collect(joining(","));
    child =
        new ChildProcess(
            release,
            run.settings().folder(),
            OldClientsMain.class,
            file.toString(),
            controllers,
            Run.keyPrefix(run.cluster()),
            duration.toString());
    Path client = Path.of(URI.create(child.hear()));
    run.expect(name + " use the old release's client", release.contains(client), client.toString());
    originNanos = Long.parseLong(child.hear());
    endNanos = run.recorder().nanos() + duration.toNanos();
  }

  /** Whether it will certainly send operations for that long yet. */
  boolean goesOnFor(Duration time) {
    return endNanos - run.recorder().nanos() > time.toNanos();
  }

  /** Waits for its end, and adds what it saw to the run's history. */
  History finish() {
    child.awaitSuccess(duration.plus(PATIENCE));
    try {
      History history = HistoryFile.read(file);
      run.recorder().adopt(history, originNanos);
      return history;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    child.close();
  }
}
