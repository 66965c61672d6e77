package dev.rangefence.cli.backup;

import dev.rangefence.cli.common.Share;
import dev.rangefence.cli.common.SideBySide;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cli.data.LateWrites;
import dev.rangefence.cli.data.Progress;
import dev.rangefence.cli.data.Scan;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Page;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks every file, and the cluster, before it writes anything. It writes through the cache. */
@Command(name = "restore", description = "Fill a new, empty, running cluster from a backup.")
public final class RestoreCommand extends TargetedCommand {
  /** Each part lies in one or two groups, so it takes many parts to keep all groups busy. */
  private static final int WRITERS = 64;

  private static final int SCANNERS = 8;

  @Parameters(paramLabel = "DIR", description = "The folder that 'backup' wrote to.")
  private Path path;

  @Mixin private BackupChoice choice;

  @Option(names = "--check", description = "Only check the backup's files. Needs no cluster.")
  private boolean checkOnly;

  @Option(
      names = "--resume",
      description = "Go on with a restore that stopped. The cluster must hold nothing else.")
  private boolean resume;

  @Option(
      names = "--share",
      paramLabel = "I/N",
      converter = Share.Converter.class,
      description = "Do only the I-th of N shares. Other processes do the rest.")
  private Share share = Share.ALL;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description = "How long to try each key (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Override
  protected void run() throws IOException {
    BackupFolder folder = new BackupFolder(path);
    try {
      int number = choice.in(folder);
      Manifest manifest = folder.manifest(number).orElseThrow();
      if (checkOnly) {
        BackupCheck.run(folder, manifest, share::has);
      } else {
        restore(folder, manifest);
        admitBackups(folder, number);
      }
      System.out.println(
          (checkOnly ? "checked " : "restored ")
              + (share.of() == 1 ? "" : "share " + share + " of ")
              + manifest.describe(number));
    } catch (DamagedBackup damage) {
      throw new CommandFailure(
          checkOnly ? Exit.NO : Exit.REFUSED, String.valueOf(damage.getMessage()), damage);
    }
  }

  /** The restore is whole either way, and the folder may well be read-only. */
  private void admitBackups(BackupFolder folder, int number) {
    try {
      folder.noteRestoreInto(target.access().clusterId().orElseThrow(), number, share);
    } catch (IOException e) {
      System.err.println(
          "back this cluster up to a new folder, since " + folder + " cannot be written: " + e);
    }
  }

  private void restore(BackupFolder folder, Manifest manifest) throws IOException {
    long startNanos = System.nanoTime();
    RangefenceClient client = target.client(timeout);
    List<Integer> parts = Manifest.INDEXES.stream().filter(share::has).toList();
    if (!resume) {
      SideBySide.run(parts, SCANNERS, part -> requireEmpty(scanOf(client, part)));
    }
    BackupCheck.run(folder, manifest, share::has);
    List<BitSet> present = Manifest.INDEXES.stream().map(_ -> new BitSet()).toList();
    if (resume) {
      SideBySide.run(
          parts,
          SCANNERS,
          part -> {
            try (PartReader reader = new PartReader(folder, manifest.parts().get(part).layers())) {
              markPresent(scanOf(client, part), reader, present.get(part));
            }
          });
    }
    Progress progress =
        new Progress(
            "restored",
            parts.stream()
                .mapToLong(
                    part -> manifest.parts().get(part).keys() - present.get(part).cardinality())
                .sum());
    try {
      SideBySide.run(
          parts,
          WRITERS,
          part -> {
            try (PartReader reader = new PartReader(folder, manifest.parts().get(part).layers())) {
              write(client, reader, present.get(part), progress);
            }
          });
    } catch (BulkWriter.Stopped | IOException e) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          e.getMessage() + ". The cluster has part of the backup: run this again with --resume",
          e);
    }
    progress.report();
    if (resume) {
      LateWrites.outlast(timeout, startNanos);
    }
  }

  private void write(RangefenceClient client, PartReader reader, BitSet present, Progress progress)
      throws IOException {
    Condition condition = resume ? Condition.ifAbsent() : Condition.always();
    try (BulkWriter writer = BulkWriter.ofDistinctKeys(client)) {
      int index = 0;
      for (PartReader.Entry entry = reader.next(); entry != null; entry = reader.next()) {
        if (!present.get(index)) {
          int length = entry.length();
          writer.put(
              entry.key(),
              reader.valueOf(entry),
              condition,
              outcome -> {
                if (outcome instanceof WriteOutcome.Committed) {
                  progress.add(length);
                }
              });
        }
        index++;
      }
    }
  }

  private static Scan scanOf(RangefenceClient client, int part) {
    return new Scan(client, List.of(Manifest.PARTS.get(part)));
  }

  private static void requireEmpty(Scan scan) {
    if (scan.next() != null) {
      throw new CommandFailure(
          Exit.REFUSED,
          "the cluster has keys, and a restore needs a new, empty one. To go on with a restore that"
              + " stopped, add --resume");
    }
  }

  /** Marks the part's keys that the cluster has, by their order. It must have no others there. */
  private static void markPresent(Scan scan, PartReader reader, BitSet present) throws IOException {
    PartReader.Entry saved = reader.next();
    int index = 0;
    for (Page.Item found = scan.next(); found != null; found = scan.next()) {
      while (saved != null && saved.key().compareTo(found.key()) < 0) {
        saved = reader.next();
        index++;
      }
      if (saved == null
          || !saved.key().equals(found.key())
          || !reader.valueOf(saved).equals(found.value())) {
        throw new CommandFailure(
            Exit.REFUSED, "the cluster's value of " + found.key() + " is not this backup's");
      }
      present.set(index);
    }
  }
}
