package dev.rangefence.cli.backup;

import dev.rangefence.cli.backup.Manifest.Layer;
import dev.rangefence.cli.backup.Manifest.Part;
import dev.rangefence.cli.common.RestoreMarks;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cli.data.Progress;
import dev.rangefence.cli.data.Scan;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.Restores;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.directory.Reconciliation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Checks every file, and the cluster, before it writes anything. It writes through the cache, which
 * serves nobody else until a run has finished.
 */
@Command(name = "restore", description = "Fill a new, empty, running cluster from a backup.")
public final class RestoreCommand extends TargetedCommand {
  private static final int THREADS = 8;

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
      names = "--resume",
      description = "Go on with a restore that stopped. The cluster must hold nothing else.")
  private boolean resume;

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
      names = "--lost-servers-stopped",
      description = "Confirm that every cache server without a lease has been stopped.")
  private boolean lostServersStopped;

  @Option(
      names = "--abandon",
      description =
          "Give up a restore that stopped. The keys that it has not written read as absent.")
  private boolean abandon;

  @Override
  protected void run() throws IOException {
    if (abandon && path == null && !checkOnly && !resume && chosen == null) {
      abandon();
    } else if (!abandon && path != null) {
      use(new BackupFolder(path));
    } else {
      throw new IllegalArgumentException("give either the backups' folder DIR, or --abandon alone");
    }
  }

  private void abandon() {
    boolean unfinished = target.admin().isRestoring().join();
    RangefenceClient client = client();
    giveUp(() -> end(client)); // Some marks or servers may be left from an end that was cut short.
    System.out.println(
        unfinished
            ? "the cluster now serves the part of the backup that it has"
            : "no restore was unfinished");
  }

  private void use(BackupFolder folder) throws IOException {
    try {
      int number = choose(folder);
      Manifest manifest = folder.manifest(number).orElseThrow();
      requireEveryPosition(folder, number, manifest);
      if (checkOnly) {
        check(folder, manifest);
      } else {
        restore(folder, number, manifest);
      }
      System.out.println((checkOnly ? "checked " : "restored ") + manifest.describe(number));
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

  /** A scheduled backup may have caught the cluster before its restore, or in the middle of it. */
  private void requireNoDoubtOfChoice(BackupFolder folder, int number, Manifest last)
      throws IOException {
    Integer earlier = folder.lastWhole(it -> it.keys() > 0 && !it.equals(last)).orElse(null);
    if (chosen != null || earlier == null) {
      return;
    }
    boolean isOwn = target.access().clusterId().equals(Optional.of(last.clusterId()));
    if (last.keys() == 0 || (resume && isOwn)) {
      throw new CommandFailure(
          Exit.REFUSED,
          "backup %d %s. Say with --number which to restore: %d is the one with keys before it"
              .formatted(
                  number,
                  last.keys() == 0 ? "has no keys" : "is of this cluster, perhaps half restored",
                  earlier));
    }
  }

  private static void check(BackupFolder folder, Manifest manifest) throws IOException {
    for (Layer layer : manifest.layers()) {
      folder.checkSize(layer.keys());
      folder.checkSize(layer.values());
    }
    Progress progress = new Progress("checked", manifest.keys());
    Parts.forEach(
        THREADS,
        index -> {
          Part part = manifest.parts().get(index);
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
        });
    progress.report();
  }

  private void restore(BackupFolder folder, int number, Manifest manifest) throws IOException {
    long startNanos = System.nanoTime();
    int last = folder.lastWhole(_ -> true).orElseThrow();
    long stopped = lostServersStopped ? target.admin().status().join().expiredLeases() : 0;
    RangefenceClient client = client();
    requireNoDoubtOfChoice(folder, number, manifest);
    if (resume) {
      check(folder, manifest);
      requireOnlyTheBackup(new Scan(client), folder, manifest, Exit.REFUSED);
      outlastEarlierWrites(startNanos);
      begin(client, stopped);
    } else {
      requireEmpty(client);
      beginAndCheck(client, stopped, folder, manifest);
    }
    Progress progress = new Progress("restored", manifest.keys());
    try {
      Parts.forEach(
          THREADS,
          index -> {
            try (PartReader reader = new PartReader(folder, manifest.parts().get(index).layers());
                BulkWriter writer = BulkWriter.ofDistinctKeys(client)) {
              for (PartReader.Entry entry = reader.next(); entry != null; entry = reader.next()) {
                Bytes value = reader.valueOf(entry);
                writer.put(
                    entry.key(),
                    value,
                    Condition.ifAbsent(),
                    outcome -> {
                      if (outcome instanceof WriteOutcome.Committed) {
                        progress.add(value.length());
                      }
                    });
              }
            }
          });
      progress.report();
      finish(client, folder, manifest);
    } catch (BulkWriter.Stopped | IOException | CompletionException e) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          ClusterAccess.messageOf(e)
              + ". The cluster has part of the backup: run this again with --resume",
          e);
    }
    try {
      folder.noteRestored(target.access().clusterId().orElseThrow(), last);
    } catch (IOException readOnly) {
      System.err.println("this cluster's backups need a new folder: cannot write to " + folder);
    }
  }

  private static void requireEmpty(RangefenceClient client) {
    if (new Scan(client).next() != null) {
      throw new CommandFailure(
          Exit.REFUSED,
          "the cluster has keys, and a restore needs a new, empty one. To go on with a restore that"
              + " stopped, add --resume");
    }
  }

  private RangefenceClient client() {
    return target.client(timeout, it -> it.name(Restores.CLIENT_NAME));
  }

  /** The check can take minutes, and a delete that was acknowledged meanwhile would be undone. */
  private void beginAndCheck(
      RangefenceClient client, long stopped, BackupFolder folder, Manifest manifest)
      throws IOException {
    boolean wasUnfinished = target.admin().isRestoring().join();
    Version marks = begin(client, stopped);
    try {
      check(folder, manifest);
      requireEmpty(client);
    } catch (IOException | CommandFailure e) {
      if (!wasUnfinished) {
        giveUp(() -> endUnlessOvertaken(client, marks));
      }
      throw e;
    }
  }

  private Version begin(RangefenceClient client, long stopped) {
    try {
      target.admin().beginRestore(stopped).join();
      Version marks = RestoreMarks.put(client);
      // Controllers that were rebuilt before the marks were in know nothing of the first request.
      target.admin().beginRestore(stopped).join();
      return marks;
    } catch (CompletionException e) {
      throw new CommandFailure(
          Exit.REFUSED,
          ClusterAccess.messageOf(e)
              + ". No key was written. If the cluster now refuses clients, run this again, or"
              + " 'rangefence restore --abandon'",
          e);
    }
  }

  /** A value may have been in the way, and an operator may have accepted the loss of others. */
  private void finish(RangefenceClient client, BackupFolder folder, Manifest manifest)
      throws IOException {
    long found = requireOnlyTheBackup(new Scan(client), folder, manifest, Exit.UNKNOWN);
    if (found < manifest.keys()) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          "storage has lost %d of the keys that were written: run this again with --resume"
              .formatted(manifest.keys() - found));
    }
    end(client);
  }

  private void end(RangefenceClient client) {
    RestoreMarks.delete(client);
    target.admin().setRestoring(false).join();
  }

  /** Another run may have begun during this one's check, and be writing. */
  private void endUnlessOvertaken(RangefenceClient client, Version marks) {
    if (RestoreMarks.deleteUnlessReplaced(client, marks)) {
      target.admin().setRestoring(false).join();
    }
  }

  private static void giveUp(Runnable end) {
    try {
      end.run();
    } catch (CompletionException e) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          ClusterAccess.messageOf(e)
              + ". The cluster refuses clients until 'rangefence restore --abandon'",
          e);
    }
  }

  /** A run that was killed may have left writes in the network, which land until they time out. */
  private void outlastEarlierWrites(long startNanos) {
    Duration left = timeout.minusNanos(System.nanoTime() - startNanos);
    if (left.isPositive()) {
      System.err.println(
          "waiting " + (left.toSeconds() + 1) + " s, until no write of the earlier run can land");
      Waiting.sleep(left);
    }
  }

  /** Returns the number of keys that the cluster has. */
  private static long requireOnlyTheBackup(
      Scan scan, BackupFolder folder, Manifest manifest, int otherwise) throws IOException {
    long count = 0;
    Page.Item found = scan.next();
    for (int index = 0; found != null && index < Manifest.PARTS.size(); index++) {
      try (PartReader reader = new PartReader(folder, manifest.parts().get(index).layers())) {
        PartReader.Entry saved = reader.next();
        while (found != null && Manifest.PARTS.get(index).contains(found.key().position())) {
          while (saved != null && saved.key().compareTo(found.key()) < 0) {
            saved = reader.next();
          }
          if (saved == null
              || !saved.key().equals(found.key())
              || !reader.valueOf(saved).equals(found.value())) {
            throw new CommandFailure(
                otherwise,
                "the cluster's value of "
                    + found.key()
                    + " is not this backup's. Restore into a new cluster. If this one refuses"
                    + " clients, 'rangefence restore --abandon' lets them use what it has");
          }
          count++;
          found = scan.next();
        }
      }
    }
    return count;
  }
}
