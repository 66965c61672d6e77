package dev.rangefence.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** Another release of Rangefence, used through its command or its jars. */
public final class Release implements AutoCloseable {
  private static final String COMMAND = "bin/rangefence";

  private final Path command;
  private final @Nullable Path unpacked;

  private Release(Path command, @Nullable Path unpacked) {
    this.command = command;
    this.unpacked = unpacked;
  }

  /**
   * Takes a release's archive, the folder that it unpacks to, or a checkout.
   *
   * @throws IllegalArgumentException if it is none of those
   */
  public static Release open(Path source) throws IOException {
    if (!Files.isRegularFile(source)) {
      return new Release(commandIn(source, source), null);
    }
    Path folder = Files.createTempDirectory("rangefence-release-");
    try {
      Process tar =
          new ProcessBuilder("tar", "-xf", source.toAbsolutePath().toString())
              .directory(folder.toFile())
              .redirectErrorStream(true)
              .start();
      String complaint = new String(tar.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (tar.onExit().join().exitValue() != 0) {
        throw new IllegalArgumentException("cannot unpack " + source + ": " + complaint.strip());
      }
      try (Stream<Path> top = Files.list(folder)) {
        return new Release(commandIn(top.findFirst().orElse(folder), source), folder);
      }
    } catch (IOException | RuntimeException e) {
      PathUtils.deleteDirectory(folder);
      throw e;
    }
  }

  private static Path commandIn(Path folder, Path source) {
    Path command = folder.resolve(COMMAND).toAbsolutePath();
    if (!Files.isExecutable(command)) {
      throw new IllegalArgumentException(source + " is not a release: it has no " + COMMAND);
    }
    return command;
  }

  /** Prepares its command, on this process's Java. The script replaces itself with the JVM. */
  public ProcessBuilder command(List<String> jvmOptions, List<String> arguments) {
    List<String> words = new ArrayList<>(List.of(command.toString()));
    words.addAll(arguments);
    ProcessBuilder builder = JavaCommand.withoutOwnSettings(words);
    builder.environment().put("RANGEFENCE_JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("RANGEFENCE_JAVA_OPTS", String.join(" ", jvmOptions));
    return builder;
  }

  /** Puts its jars in front of those of {@code java}. A checkout must have been built. */
  public ProcessBuilder withOwnClassesFirst(ProcessBuilder java) {
    Path checkoutsJar = command.resolveSibling("../cli/target/lib/rangefence.jar");
    Path jar =
        Files.exists(checkoutsJar) ? checkoutsJar : command.resolveSibling("../lib/rangefence.jar");
    java.environment().compute("CLASSPATH", (_, rest) -> jar + File.pathSeparator + rest);
    return java;
  }

  public boolean contains(Path file) throws IOException {
    return file.toRealPath().startsWith(command.resolveSibling("..").toRealPath());
  }

  @Override
  public void close() throws IOException {
    if (unpacked != null) {
      PathUtils.deleteDirectory(unpacked);
    }
  }
}
