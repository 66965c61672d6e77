package dev.rangefence.verify.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.cluster.ClusterException;
import dev.rangefence.cluster.JavaCommand;
import dev.rangefence.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A process that plays a part which has to be paused for real. Its first argument is the cluster's
 * folder. It talks in lines over its standard input and output, and ends with this process.
 */
public final class ChildProcess implements AutoCloseable {
  private static final int PATIENCE_SECONDS = 90;

  private final Class<?> main;
  private final Process process;

  ChildProcess(Run run, Class<?> main, String... arguments) {
    this(run.cluster(), run.settings().folder(), main, arguments);
  }

  /** Its log goes under {@code out}. */
  public ChildProcess(LocalCluster cluster, Path out, Class<?> main, String... arguments) {
    this.main = main;
    List<String> words =
        new ArrayList<>(List.of("-Xmx1g", main.getName(), cluster.folder().toString()));
    words.addAll(List.of(arguments));
    try {
      Path logs = Files.createDirectories(out.resolve("logs"));
      Redirect log = Redirect.appendTo(logs.resolve(main.getSimpleName() + ".log").toFile());
      process = JavaCommand.of("tool", words).redirectError(log).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
