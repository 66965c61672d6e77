package dev.rangefence.cli.backup;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which backup of a folder a restore takes. */
final class BackupChoice {
  @Option(names = "--number", paramLabel = "N", description = "Which backup (default: the last).")
  private @Nullable Integer chosen;

  /** It never falls back to an older backup unasked, which could bring a revoked grant back. */
  int in(BackupFolder folder) throws IOException {
    List<Integer> numbers = folder.numbers();
    if (numbers.isEmpty()) {
      throw new IllegalArgumentException(folder + " holds no backup");
    }
    int number = chosen == null ? numbers.getLast() : chosen;
    if (!folder.isWhole(number)) {
      List<Integer> whole = numbers.stream().filter(folder::isWhole).toList();
      throw new DamagedBackup(
          "backup " + number + " in " + folder,
          "has no manifest"
              + (whole.isEmpty() ? "" : ". The last whole one is --number " + whole.getLast()));
    }
    if (chosen == null && folder.manifest(number).orElseThrow().keys() == 0) {
      Integer full = folder.lastWhole(earlier -> earlier.keys() > 0).orElse(null);
      if (full != null) {
        throw new DamagedBackup(
            "backup " + number + " in " + folder,
            "has no keys. The last one that has any is --number " + full);
      }
    }
    folder.warnOfLoss(number);
    return number;
  }
}
