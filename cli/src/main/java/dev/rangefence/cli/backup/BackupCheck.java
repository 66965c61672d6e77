package dev.rangefence.cli.backup;

import dev.rangefence.cli.backup.Manifest.Layer;
import dev.rangefence.cli.backup.Manifest.Part;
import dev.rangefence.cli.common.SideBySide;
import dev.rangefence.cli.data.Progress;
import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Reads a backup's files, and throws {@link DamagedBackup} unless they are as its manifest says.
 */
final class BackupCheck {
  private BackupCheck() {}

  static void run(BackupFolder folder, Manifest manifest, IntPredicate wanted) throws IOException {
    List<Part> parts =
        IntStream.range(0, Manifest.PARTS.size())
            .filter(wanted)
            .mapToObj(manifest.parts()::get)
            .toList();
    for (Part part : parts) {
      for (Layer layer : part.layers()) {
        folder.checkSize(layer.keys());
        folder.checkSize(layer.values());
      }
    }
    Progress progress = new Progress("checked", parts.stream().mapToLong(Part::keys).sum());
    int threads = Runtime.getRuntime().availableProcessors();
    SideBySide.run(parts, threads, part -> check(folder, part, progress));
    progress.report();
  }

  private static void check(BackupFolder folder, Part part, Progress progress) throws IOException {
    for (Layer layer : part.layers()) {
      folder.checkContent(layer.keys());
      folder.checkContent(layer.values());
    }
    long keys = 0;
    long bytes = 0;
    try (PartReader reader = new PartReader(folder, part.layers())) {
      for (PartReader.Entry entry = reader.next(); entry != null; entry = reader.next()) {
        keys++;
        bytes += entry.bytes();
        progress.add(entry.length());
      }
    }
    if (keys != part.keys() || bytes != part.bytes()) {
      throw new DamagedBackup(folder, "has a manifest whose totals do not fit its files");
    }
  }
}
