package dev.rangefence.cluster;

import dev.rangefence.core.Address;
import dev.rangefence.node.ReservedPorts;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.input.ReversedLinesFileReader;
import org.jspecify.annotations.Nullable;

/**
 * The one JVM that runs for a folder, which any later command can find again.
 *
 * <p>The folder records a pid, and pids are reused. So the process also carries its folder's path
 * on its command line, and a process without it is never signalled.
 */
final class FolderProcess {
  private static final Duration DEATH_LIMIT = Duration.ofMinutes(1);
  private static final String FLAG = "-Drangefence.folder=";
  private static final String SCRATCH = "-Djava.io.tmpdir=";
  private static final Pattern FLAGGED = Pattern.compile(FLAG + "(.*?) " + SCRATCH);
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final Path folder;
  private final Address address;

  /** Known without a look at its command line, which is blank while a prefix becomes the JVM. */
  private volatile @Nullable Process child;

  /** Names the process of {@code folder}, which holds {@code address} while it lives. */
  FolderProcess(Path folder, Address address) {
    this.folder = folder;
    this.address = address;
  }

  Path log() {
    return folder.resolve("log");
  }

  Optional<ProcessHandle> handle() {
    Process known = child;
    if (known != null && known.isAlive()) {
      return Optional.of(known.toHandle());
    }
    try (Stream<String> lines = Files.lines(folder.resolve("pid"))) {
      return lines
          .filter(line -> line.matches("[0-9]{1,18}"))
          .findFirst()
          .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)))
          .filter(this::isOurs);
    } catch (IOException neverStarted) {
      return Optional.empty();
    }
  }

  /** Once the folder has been renamed, only the process's working folder still leads there. */
  private boolean isOurs(ProcessHandle process) {
    String words = process.info().commandLine().orElse("");
    try {
      return words.contains(flag() + " ")
          || (words.contains(FLAG)
              && Files.isSameFile(Path.of("/proc", Long.toString(process.pid()), "cwd"), folder));
    } catch (IOException goneOrAnotherUsers) {
      return false;
    }
  }

  /** Whether it runs under a path that no longer leads to its folder, and so cannot work. */
  boolean wasMoved() {
    Matcher flagged = FLAGGED.matcher(handle().flatMap(it -> it.info().commandLine()).orElse(""));
    try {
      return flagged.find() && !Files.isSameFile(Path.of(flagged.group(1)), folder);
    } catch (IOException gone) {
      return true;
    }
  }

  private String flag() {
    return FLAG + folder;
  }

  /**
   * Runs a main class, which {@code arguments} names first.
   *
   * @param lasting whether it should outlive this process, its terminal and a Ctrl-C there
   */
  void start(String profile, RoleSpec how, List<String> arguments, boolean lasting) {
    List<String> words = new ArrayList<>(how.jvmOptions());
    words.addAll(arguments);
    ProcessBuilder builder = JavaCommand.of(profile, words);
    builder.command().addAll(1, ownOptions());
    launch(builder, how, lasting);
  }

  /** Runs another release's command. */
  void start(Release release, RoleSpec how, List<String> arguments, boolean lasting) {
    List<String> options = Stream.concat(ownOptions().stream(), how.jvmOptions().stream()).toList();
    launch(release.command(options, arguments), how, lasting);
  }

  private List<String> ownOptions() {
    return List.of(flag(), SCRATCH + scratch());
  }

  /** RocksDB and Netty unpack their libraries, and a killed process would leave them behind. */
  private Path scratch() {
    return folder.resolve("tmp");
  }

  private void launch(ProcessBuilder builder, RoleSpec how, boolean lasting) {
    builder.command().addAll(0, how.commandPrefix());
    if (lasting && Files.isExecutable(SETSID)) {
      builder.command().addFirst(SETSID.toString());
    }
    try {
      PathUtils.cleanDirectory(Files.createDirectories(scratch()));
      Files.deleteIfExists(pauseFlag());
      Process started =
          builder
              .directory(folder.toFile())
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(log().toFile()))
              .start();
      child = started;
      Files.writeString(folder.resolve("pid"), started.pid() + "\n");
    } catch (IOException e) {
      throw new ClusterException("cannot start " + folder.getFileName() + ": " + e.getMessage(), e);
    }
  }

  /** Sends SIGKILL to all before it waits for any. */
  static void killAll(List<FolderProcess> processes) {
    List<FolderProcess> running = processes.stream().filter(p -> p.handle().isPresent()).toList();
    running.forEach(process -> process.handle().ifPresent(ProcessHandle::destroyForcibly));
    running.forEach(FolderProcess::awaitDeath);
  }

  /** Sends SIGTERM to each, and SIGKILL to those that are still there after {@code patience}. */
  static void stopAll(List<FolderProcess> processes, Duration patience) {
    List<FolderProcess> running = processes.stream().filter(p -> p.handle().isPresent()).toList();
    for (FolderProcess process : running) {
      process.handle().ifPresent(ProcessHandle::destroy);
      if (process.isPaused()) {
        process.resume();
      }
    }
    Waiting.until(patience, () -> running.stream().allMatch(p -> p.handle().isEmpty()));
    killAll(running);
    running.forEach(FolderProcess::awaitDeath);
  }

  /** A dying process loses its command line first, and its port and file locks a moment later. */
  private void awaitDeath() {
    if (!Waiting.until(DEATH_LIMIT, () -> handle().isEmpty())) {
      throw new ClusterException(folder.getFileName() + " survived SIGKILL");
    }
    Waiting.until(Duration.ofSeconds(5), () -> ReservedPorts.isFree(address));
  }

  void pause() {
    signal("STOP");
    try {
      Files.writeString(pauseFlag(), "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void resume() {
    signal("CONT");
    try {
      Files.deleteIfExists(pauseFlag());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean isPaused() {
    return handle().isPresent() && Files.exists(pauseFlag());
  }

  private Path pauseFlag() {
    return folder.resolve("paused");
  }

  private void signal(String name) {
    Signals.send(name, handle().stream().toList());
  }

  /** The last line that the process wrote, which for one that failed to start is the reason. */
  String lastWords() {
    try (var reader = ReversedLinesFileReader.builder().setPath(log()).get()) {
      return String.valueOf(reader.readLine());
    } catch (IOException e) {
      return "it left no log";
    }
  }
}
