package dev.rangefence.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.rangefence.launcher.ServerMain;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.IOUtils;

/** Starts other JVMs on this one's Java and classes, with the options that the launcher uses. */
public final class JavaCommand {
  private JavaCommand() {}

  /**
   * Prepares {@code java OPTIONS words...}.
   *
   * @param profile a role's label, {@code tool} or {@code command}: the file of options to use
   * @param words further JVM options, a main class and its arguments
   */
  public static ProcessBuilder of(String profile, List<String> words) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options("common"));
    command.addAll(options(profile));
    if (!profile.equals("command")) {
      serversArchive().ifPresent(archive -> command.add("-XX:SharedArchiveFile=" + archive));
    }
    command.addAll(words);
    ProcessBuilder builder = withoutOwnSettings(command);
    builder
        .environment()
        .put(
            "CLASSPATH",
            words.contains(ServerMain.class.getName()) ? serversClassPath() : absoluteClassPath());
    return builder;
  }

  /** Settings meant for this process would override the child's config file. */
  static ProcessBuilder withoutOwnSettings(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("RANGEFENCE_"));
    return builder;
  }

  /** The launcher leaves it beside the jar. A JVM ignores one that does not fit its classes. */
  private static Optional<Path> serversArchive() {
    Path firstJar = Path.of(absoluteClassPath().split(File.pathSeparator, 2)[0]);
    return Optional.of(firstJar.resolveSibling("servers.jsa"))
        .filter(it -> it.toFile().length() > 0);
  }

  /**
   * In an installation, the launcher's jar alone, whose manifest names all that a server needs.
   * Under Maven those jars do not lie side by side.
   */
  private static String serversClassPath() {
    // A class has no code source if it comes from an archive that was moved with its jars.
    URL classFile = requireNonNull(ServerMain.class.getResource("ServerMain.class"));
    Path jar = Path.of(URI.create(classFile.toString().replaceAll("^jar:|!/[^!]*$", "")));
    return Files.exists(jar.resolveSibling("rangefence.jar"))
        ? jar.toString()
        : absoluteClassPath();
  }

  private static String absoluteClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(joining(File.pathSeparator));
  }

  private static List<String> options(String profile) {
    try {
      return IOUtils.resourceToString("/dev/rangefence/launcher/jvm/" + profile + ".options", UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
