package dev.rangefence.cli.backup;

import dev.rangefence.cli.common.SideBySide;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cli.data.Progress;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.internal.Backoff;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Converters;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.backup.ClusterView;
import dev.rangefence.store.directory.LostStorage;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageOverview;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.commons.io.function.IOSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * If a node loses its view, the backup takes a new instant and starts over. That is quick, since
 * the parts that it has copied serve as an earlier backup would.
 */
@Command(name = "backup", description = "Save every key as of one instant, or what has changed.")
public final class BackupCommand extends TargetedCommand {
  private static final int MAX_THREADS = 64;
  private static final Duration POLL_PAUSE = Duration.ofMillis(100);

  @Parameters(paramLabel = "DIR", description = "The folder of this cluster's backups.")
  private Path path;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "60s",
      description = "How long to try while nothing new is copied (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(
      names = "--speed",
      paramLabel = "SIZE",
      defaultValue = "64m",
      converter = Converters.Size.class,
      description =
          "The most to read from each storage group in a second (default: ${DEFAULT-VALUE}).")
  private long bytesPerSecond;

  @Option(names = "--join", description = "Help the backup that another process is writing to DIR.")
  private boolean join;

  @Override
  protected void run() throws IOException {
    if (bytesPerSecond <= 0) {
      throw new IllegalArgumentException("--speed must be above zero");
    }
    BackupFolder folder = new BackupFolder(path);
    if (target.storage().overview().join().groups().isEmpty()) {
      throw new CommandFailure(
          Exit.REFUSED,
          "this cluster has no storage groups. On PostgreSQL, use pg_dump: see backups.md");
    }
    if (join) {
      help(folder);
      return;
    }
    try (FileChannel _ = folder.lock()) {
      String cluster = target.access().clusterId().orElseThrow();
      if (!folder.isOpenTo(cluster)) {
        throw new CommandFailure(
            Exit.REFUSED,
            "the last backup in "
                + folder
                + " is another cluster's, and this one would hide it. Restore it into this"
                + " cluster first, or back up to a new folder");
      }
      Draft draft = new Draft(folder, cluster);
      Manifest manifest = persist(draft, () -> copy(draft));
      System.out.println("saved " + manifest.describe(draft.number));
      if (!folder.warnOfLoss(draft.number)) {
        tellCluster(manifest);
      }
    }
  }

  /** The backup is whole either way, so a failure here is not the command's. */
  private void tellCluster(Manifest manifest) {
    try {
      target.storage().noteBackup(Instant.parse(manifest.instant())).join();
    } catch (CompletionException e) {
      System.err.println(
          "the cluster will go on showing an older backup, since "
              + StorageAdminException.in(e).why());
    }
  }

  private <T> T persist(Draft draft, IOSupplier<T> attempt) throws IOException {
    Backoff backoff = new Backoff(Duration.ofMillis(200), Duration.ofSeconds(5));
    while (true) {
      try {
        return attempt.get();
      } catch (StorageAdminException | CompletionException e) {
        StorageAdminException cause = StorageAdminException.in(e);
        if (cause.kind() == StorageAdminException.Kind.REFUSED
            || draft.stall().compareTo(timeout) > 0) {
          throw new CommandFailure(
              Exit.REFUSED, "backup " + draft.number + " is not whole: " + cause.why(), e);
        }
        System.err.println(
            (join ? "waiting for a new instant" : "taking a new instant")
                + ", since "
                + cause.why());
        Waiting.sleep(Duration.ofNanos(backoff.nextNanos()));
      }
    }
  }

  private Manifest copy(Draft draft) throws IOException {
    ClusterAccess access = target.access();
    StorageOverview overview = target.storage().overview().join();
    LostStorage lost = target.storage().lost(List.of()).join();
    ClusterView view =
        ClusterView.open(access.network(), access.loop(), overview, lost.positions()).join();
    String instant = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    System.err.println("writes waited for at most " + (view.pause().toMillis() + 1) + " ms");
    try {
      draft.begin(view.handle());
      Progress progress = new Progress("backed up", 0);
      List<Integer> left = copyParts(draft, view, Manifest.INDEXES, progress);
      while (!left.isEmpty()) {
        Waiting.sleep(POLL_PAUSE);
        left = copyParts(draft, view, left, progress);
      }
      progress.report();
      return draft.finish(instant, lost.tablets().isEmpty() ? "" : lost.describe());
    } finally {
      view.close().join();
    }
  }

  /** Copies parts until none is left to claim. The other process finishes the backup. */
  private void help(BackupFolder folder) throws IOException {
    if (!Waiting.until(timeout, () -> Files.isDirectory(path))) {
      throw new NoSuchFileException(path.toString());
    }
    ClusterAccess access = target.access();
    Draft draft = new Draft(folder, access.clusterId().orElseThrow());
    Progress progress = new Progress("backed up", 0);
    persist(
        draft,
        () -> {
          if (folder.isWhole(draft.number)) {
            return List.of();
          }
          ClusterView.Handle handle =
              draft
                  .view()
                  .orElseThrow(() ->
                      new StorageAdminException(
                          StorageAdminException.Kind.UNAVAILABLE, "no process has begun it"));
          return copyParts(
              draft,
              ClusterView.join(access.network(), access.loop(), handle),
              Manifest.INDEXES,
              progress);
        });
    progress.report();
    System.out.println("helped with backup " + draft.number);
  }

  /** Returns those of {@code parts} that other processes are copying. */
  private List<Integer> copyParts(
      Draft draft, ClusterView view, List<Integer> parts, Progress progress) throws IOException {
    ClusterView.Handle handle = view.handle();
    PartCopier.Source source = new PacedSource(view, bytesPerSecond);
    Queue<Integer> claimed = new ConcurrentLinkedQueue<>();
    try (FileChannel claims = draft.folder.claims()) {
      SideBySide.run(
          parts,
          Math.min(MAX_THREADS, 2 * PacedSource.READS_PER_GROUP * handle.leaders().size()),
          index -> {
            if (!draft.copy(index, handle.id(), source, claims, progress)) {
              claimed.add(index);
            }
          });
    }
    return List.copyOf(claimed);
  }
}
