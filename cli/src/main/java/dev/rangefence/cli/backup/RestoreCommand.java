package dev.rangefence.cli.backup;

import dev.rangefence.cli.backup.Manifest.Layer;
import dev.rangefence.cli.backup.Manifest.Part;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cli.data.Load;
import dev.rangefence.cli.data.Progress;
import dev.rangefence.cli.data.Share;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.directory.Reconciliation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks every file before it founds the cluster. See {@link Load} for the rest. */
@Command(name = "restore", description = "Found a cluster on empty nodes, from a backup.")
public final class RestoreCommand extends TargetedCommand {
  private static final int CHECKING_THREADS =
      Math.max(8, Runtime.getRuntime().availableProcessors());

  @Parameters(
      paramLabel = "DIR",
      arity = "0..1",
      description = "The folder that 'backup' wrote to.")
  private @Nullable Path path;

  @Option(names = "--number", paramLabel = "N", description = "Which backup (default: the last).")
  private @Nullable Integer chosen;

  @Option(names = "--check", description = "Only check the backup's files. Needs no cluster.")
  private boolean checkOnly;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "How long to try each key (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(
      names = "--without-missing",
      description = "Accept a backup that lacks the keys of lost storage groups.")
  private boolean withoutMissing;

  @Option(
      names = "--abandon",
      description =
          "Open a cluster whose restore or import stopped. The missing keys read as absent.")
  private boolean abandon;

  @Option(
      names = "--share",
      paramLabel = "K/N",
      converter = Share.Converter.class,
      description = "Be the Kth of N processes that divide the work among them.")
  private Share share = Share.ALL;

  @Option(names = "--compression", description = "Compress the values that are not compressed yet.")
  private boolean compression;

  @Override
  protected void run() throws IOException {
    if (!checkOnly) {
      target.requireNamed();
    }
    if (abandon && path == null && !checkOnly && chosen == null && share.equals(Share.ALL)) {
      abandon();
    } else if (!abandon && path != null) {
      use(new BackupFolder(path));
    } else {
      throw new IllegalArgumentException("give either the backups' folder DIR, or --abandon alone");
    }
  }

  private void abandon() {
    System.out.println(
        Load.abandon(target, timeout)
            ? "the cluster is open, with the keys that it has"
            : "the cluster was open already");
  }

  private void use(BackupFolder folder) throws IOException {
    try {
      int number = choose(folder);
      Manifest manifest = folder.manifest(number).orElseThrow();
      requireEveryPosition(folder, number, manifest);
      if (checkOnly) {
        check(folder, manifest);
        String which = share.equals(Share.ALL) ? "" : "share " + share + " of ";
        System.out.println("checked " + which + manifest.describe(number));
      } else if (restore(folder, number, manifest)) {
        System.out.println("restored " + manifest.describe(number));
      }
    } catch (DamagedBackup damage) {
      throw new CommandFailure(
          checkOnly ? Exit.NO : Exit.REFUSED, String.valueOf(damage.getMessage()), damage);
    }
  }

  /** It never falls back to an older backup unasked, which could bring a revoked grant back. */
  private int choose(BackupFolder folder) throws IOException {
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
    return number;
  }

  private void requireEveryPosition(BackupFolder folder, int number, Manifest manifest)
      throws IOException {
    if (!manifest.missing().isEmpty() && !withoutMissing) {
      throw new DamagedBackup(
          "backup " + number + " in " + folder,
          "lacks %s, which would read as absent. Add --without-missing to accept that%s"
              .formatted(
                  Reconciliation.describe(manifest.missing()),
                  folder
                      .lastWhole(it -> it.missing().isEmpty())
                      .map(whole -> ". The last whole one is --number " + whole)
                      .orElse("")));
    }
  }

  /** A scheduled backup may have caught a cluster that was created in place of a lost one. */
  private void requireNoDoubtOfChoice(BackupFolder folder, int number, Manifest last)
      throws IOException {
    Integer earlier = folder.lastWhole(it -> it.keys() > 0).orElse(null);
    if (chosen == null && last.keys() == 0 && earlier != null) {
      throw new CommandFailure(
          Exit.REFUSED,
          "backup %d has no keys. Say with --number which to restore: %d is the one with keys before it"
              .formatted(number, earlier));
    }
  }

  private long ownKeys(Manifest manifest) {
    return share.pieces(Manifest.PARTS.size()).stream()
        .mapToLong(it -> manifest.parts().get(it).keys())
        .sum();
  }

  private void check(BackupFolder folder, Manifest manifest) throws IOException {
    for (Layer layer : manifest.layers()) {
      folder.checkSize(layer.keys());
      folder.checkSize(layer.values());
    }
    Progress progress = new Progress("checked", ownKeys(manifest));
    share.forEach(
        Manifest.PARTS.size(),
        CHECKING_THREADS,
        index -> {
          Part part = manifest.parts().get(index);
          checkContent(folder, part);
          long keys = 0;
          long bytes = 0;
          long valueBytes = 0;
          try (PartReader reader = new PartReader(folder, part.layers())) {
            for (PartReader.Entry entry = reader.next(); entry != null; entry = reader.next()) {
              keys++;
              bytes += entry.bytes();
              valueBytes += entry.length();
            }
          }
          progress.add(keys, valueBytes);
          if (keys != part.keys() || bytes != part.bytes()) {
            throw new DamagedBackup(folder, "has a manifest whose totals do not fit its files");
          }
        });
    progress.report();
  }

  private boolean restore(BackupFolder folder, int number, Manifest manifest) throws IOException {
    int last = folder.lastWhole(_ -> true).orElseThrow();
    if (Load.isTooLate(target)) {
      throw new CommandFailure(
          Exit.REFUSED,
          "the cluster is open, and a restore needs empty nodes on which none has been created."
              + " Start those, and leave out 'rangefence create', or use 'rangefence cluster up"
              + " --closed'");
    }
    requireNoDoubtOfChoice(folder, number, manifest);
    check(folder, manifest);
    if (!Load.run(
        target,
        timeout,
        planOf(manifest),
        new Progress("restored", ownKeys(manifest)),
        index -> pieceOf(folder, manifest.parts().get(index), index))) {
      return false;
    }
    try {
      folder.noteRestored(target.access().clusterId().orElseThrow(), last);
    } catch (IOException readOnly) {
      System.err.println("this cluster's backups need a new folder: cannot write to " + folder);
    }
    return true;
  }

  /** Two backups may be of one second, so the name has a hash too. */
  private Load.Plan planOf(Manifest manifest) {
    String when =
        "the backup of cluster %s as of %s".formatted(manifest.clusterId(), manifest.instant());
    List<String> hashes = manifest.parts().stream().map(Part::hash).toList();
    return new Load.Plan(
        when + " with the hash " + DigestUtils.sha256Hex(String.join("", hashes)),
        index -> "a backup whose part %d has the hash %s".formatted(index, hashes.get(index)),
        hashes.size(),
        share,
        compression);
  }

  private static void checkContent(BackupFolder folder, Part part) throws IOException {
    for (Layer layer : part.layers()) {
      folder.checkContent(layer.keys());
      folder.checkContent(layer.values());
    }
  }

  private static Load.Piece pieceOf(BackupFolder folder, Part part, int index) {
    return new Load.Piece(
        part.keys(), Manifest.PARTS.get(index), true, List.of(keysOf(folder, part)));
  }

  private static Load.Keys keysOf(BackupFolder folder, Part part) {
    return taker -> {
      try (PartReader reader = new PartReader(folder, part.layers())) {
        for (PartReader.Entry entry = reader.next(); entry != null; entry = reader.next()) {
          taker.accept(entry.key(), reader.valueOf(entry));
        }
      }
      checkContent(folder, part); // The read-back compares only with what was just read.
    };
  }
}
