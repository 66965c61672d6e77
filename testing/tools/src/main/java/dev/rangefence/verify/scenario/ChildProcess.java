package dev.rangefence.verify.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.JavaCommand;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A process that plays a part which has to be paused for real, or needs other classes. It talks in
 * lines over its standard input and output, and ends with this process.
 */
public final class ChildProcess implements AutoCloseable {
  private static final int PATIENCE_SECONDS = 90;

  private final Class<?> main;
  private final Process process;

  ChildProcess(Run run, Class<?> main, String... arguments) {
    this(run.cluster(), run.settings().folder(), main, arguments);
  }

  /** Its first argument is the cluster's folder. Its log goes under {@code out}. */
  public ChildProcess(LocalCluster cluster, Path out, Class<?> main, String... arguments) {
    this(
        out,
        main,
        command(main, Stream.concat(Stream.of(cluster.folder().toString()), Stream.of(arguments))));
  }

  /** Takes each class that {@code release} has from there, and passes only {@code arguments}. */
  ChildProcess(Release release, Path out, Class<?> main, String... arguments) {
    this(out, main, release.withOwnClassesFirst(command(main, Stream.of(arguments))));
  }

  private ChildProcess(Path out, Class<?> main, ProcessBuilder command) {
    this.main = main;
    try {
      Path logs = Files.createDirectories(out.resolve("logs"));
      Redirect log = Redirect.appendTo(logs.resolve(main.getSimpleName() + ".log").toFile());
      process = command.redirectError(log).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ProcessBuilder command(Class<?> main, Stream<String> arguments) {
    return JavaCommand.of(
        "tool", Stream.concat(Stream.of("-Xmx1g", main.getName()), arguments).toList());
  }

  public void say(String line) {
    try {
      process.outputWriter(UTF_8).append(line).append('\n').flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits for its next line. */
  public String hear() {
    return CompletableFuture.supplyAsync(
            () -> process.inputReader(UTF_8).lines().findFirst(), Thread::startVirtualThread)
        .completeOnTimeout(Optional.empty(), PATIENCE_SECONDS, TimeUnit.SECONDS)
        .join()
        .orElseThrow(
            () -> new ClusterException(main.getSimpleName() + " fell silent; see its log"));
  }

  /** Waits until it has ended by itself, and well. */
  void awaitSuccess(Duration patience) {
    if (process.onExit().orTimeout(patience.toSeconds(), TimeUnit.SECONDS).join().exitValue()
        != 0) {
      throw new ClusterException(main.getSimpleName() + " failed; see its log");
    }
  }

  public void pause() {
    signal("-STOP");
  }

  public void resume() {
    signal("-CONT");
  }

  private void signal(String name) {
    try {
      if (new ProcessBuilder("kill", name, "" + process.pid()).start().onExit().join().exitValue()
          != 0) {
        throw new ClusterException(main.getSimpleName() + " has ended; see its log");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
