package dev.rangefence.testkit;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** What a test needs from its machine. Without it the test is skipped, but in CI it fails. */
public final class Installed {
  private Installed() {}

  public static void require(boolean installed, String what) {
    if (installed) {
      return;
    }
    if (Boolean.parseBoolean(System.getenv("CI"))) {
      throw new AssertionError("CI skips no test, and this one needs " + what);
    }
    System.out.println("SKIPPED: a test that needs " + what);
    abort("it needs " + what);
  }

  /** Requires a program on the PATH. */
  public static Path program(String name) {
    Optional<Path> found = onPath(name);
    require(found.isPresent(), name + " on the PATH");
    return found.orElseThrow();
  }

  public static Optional<Path> onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .findFirst();
  }
}
