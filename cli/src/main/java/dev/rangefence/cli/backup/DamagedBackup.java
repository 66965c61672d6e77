package dev.rangefence.cli.backup;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file of a backup is missing, or is not as it was written. */
final class DamagedBackup extends IOException {
  DamagedBackup(Object file, String problem) {
    this(file, problem, null);
  }

  DamagedBackup(Object file, String problem, @Nullable Throwable cause) {
    super("the backup is partial or damaged: " + file + " " + problem, cause);
  }
}
