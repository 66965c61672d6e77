package dev.rangefence.node;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.stream.Stream;

/** Where libraries may unpack their native code. A hardened host forbids running it from /tmp. */
public final class NativeCode {
  private NativeCode() {}

  /** The first of the usual folders, and then of {@code more}, whose files may be run. */
  public static Optional<Path> folder(Path... more) {
    Stream<Path> usual =
        Stream.of(
                System.getProperty("java.io.tmpdir"),
                "/var/tmp",
                System.getProperty("user.home"),
                ".")
            .map(Path::of);
    return Stream.concat(usual, Stream.of(more)).filter(NativeCode::runsFiles).findFirst();
  }

  private static boolean runsFiles(Path folder) {
    try {
      File probe =
          Files.createTempFile(
                  folder,
                  "rangefence",
                  ".probe",
                  PosixFilePermissions.asFileAttribute(
                      PosixFilePermissions.fromString("rwx------")))
              .toFile();
      boolean runs = probe.canExecute();
      return probe.delete() && runs;
    } catch (IOException e) {
      return false;
    }
  }
}
