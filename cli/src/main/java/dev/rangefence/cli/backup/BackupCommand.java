package dev.rangefence.cli.backup;

import dev.rangefence.cli.common.ClosedCluster;
import dev.rangefence.cli.common.FileFailures;
import dev.rangefence.cli.common.LostTablets;
import dev.rangefence.cli.common.Stall;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.internal.Backoff;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Converters;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.backup.ClusterView;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.StorageOverview;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * If a node loses its view, the backup takes a new instant and starts over. That is quick, since
 * the parts that it has copied serve as an earlier backup would.
 */
@Command(name = "backup", description = "Save every key as of one instant, or what has changed.")
public final class BackupCommand extends TargetedCommand {
  private static final Duration LOOKING_PAUSE = Duration.ofMillis(100);

  @Parameters(paramLabel = "DIR", description = "The folder of this cluster's backups.")
  private Path path;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "60s",
      description = "How long to try while storage does not answer (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(
      names = "--speed",
      paramLabel = "SIZE",
      defaultValue = "64m",
      converter = Converters.Size.class,
      description =
          "The most to read from each storage group in a second (default: ${DEFAULT-VALUE}).")
  private long bytesPerSecond;

  @Option(
      names = "--without-missing",
      description = "Leave out storage groups that have no leader, and mark the backup so.")
  private boolean withoutMissing;

  @Option(names = "--join", description = "Help the backup that another process is writing to DIR.")
  private boolean join;

  @Override
  protected void run() throws IOException {
    if (bytesPerSecond <= 0) {
      throw new IllegalArgumentException("--speed must be above zero");
    }
    BackupFolder folder = new BackupFolder(path);
    ClosedCluster.refuse(target.admin());
    ClusterVersion version = target.admin().clusterVersion().join();
    try {
      if (join) {
        help(folder, version);
      } else {
        lead(folder, version);
      }
    } catch (IOException e) {
      throw FileFailures.naming(path, e);
    }
  }

  private void lead(BackupFolder folder, ClusterVersion version) throws IOException {
    if (target.storage().overview().join().groups().isEmpty()) {
      throw new CommandFailure(
          Exit.REFUSED,
          "this cluster has no storage groups. On PostgreSQL, use pg_dump: see backups.md");
    }
    try (FileChannel _ = folder.lock();
        FileChannel _ = folder.announce()) {
      Draft draft = new Draft(folder, target.access().clusterId().orElseThrow());
      draft.dropDamagedParts();
      Manifest manifest = copyUntilWhole(draft, version);
      System.out.println("saved " + manifest.describe(draft.number));
      if (manifest.missing().isEmpty()) {
        tellCluster(manifest);
      }
    }
  }

  /**
   * The leading process may take a new instant, and this one then follows it. Before its first, it
   * may check files for hours.
   */
  private void help(BackupFolder folder, ClusterVersion version) throws IOException {
    Set<Long> tried = new HashSet<>();
    Duration waited = Duration.ZERO;
    int joined = 0;
    AtomicInteger copied = new AtomicInteger();
    while (waited.compareTo(timeout) <= 0) {
      int number = Files.exists(path) ? folder.numbers().stream().reduce(0, Math::max) : 0;
      ClusterView.Ticket ticket = folder.offeredView(number).orElse(null);
      if (folder.isWhole(joined)) {
        System.out.printf("copied %d parts of backup %d, which has ended%n", copied.get(), joined);
        return;
      } else if (ticket != null && tried.add(ticket.id())) {
        joined = number;
        ClusterView view =
            ClusterView.join(target.access().network(), target.access().loop(), ticket);
        try (ViewCopy copy =
            new ViewCopy(folder, number, ticket, new PacedSource(view, bytesPerSecond, version))) {
          copy.help(copied);
          System.out.printf(
              "copied %d parts of backup %d, which its first process will end%n",
              copied.get(), number);
          return;
        } catch (StorageAdminException | CompletionException e) {
          System.err.println(
              "waiting for a new instant, since " + StorageAdminException.in(e).why());
          waited = Duration.ZERO;
        } catch (IOException e) {
          // The leader deletes this one's files once it has withdrawn the view.
          if (folder.offeredView(number).filter(it -> it.id() == ticket.id()).isPresent()) {
            throw e;
          }
        }
      }
      Waiting.sleep(LOOKING_PAUSE);
      waited = folder.isUnderWay() ? Duration.ZERO : waited.plus(LOOKING_PAUSE);
    }
    throw new CommandFailure(Exit.REFUSED, "there is no backup to join in " + folder);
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

  private Manifest copyUntilWhole(Draft draft, ClusterVersion version) throws IOException {
    Backoff backoff = new Backoff(Duration.ofMillis(200), Duration.ofSeconds(5));
    Stall stall = new Stall(System.nanoTime());
    while (true) {
      try {
        return copy(draft, stall, version);
      } catch (StorageAdminException | CompletionException e) {
        StorageAdminException cause = StorageAdminException.in(e);
        if (cause.kind() == StorageAdminException.Kind.REFUSED
            || stall.atFailure(System.nanoTime(), draft.partsCopied()).compareTo(timeout) > 0) {
          throw new CommandFailure(
              Exit.REFUSED, "backup " + draft.number + " is not whole: " + cause.why(), e);
        }
        System.err.println("taking a new instant, since " + cause.why());
        Waiting.sleep(Duration.ofNanos(backoff.nextNanos()));
      }
    }
  }

  private Manifest copy(Draft draft, Stall stall, ClusterVersion version) throws IOException {
    ClusterAccess access = target.access();
    StorageOverview overview =
        withoutMissing ? LostTablets.confirm(target.storage()) : target.storage().overview().join();
    ClusterView view =
        ClusterView.open(access.network(), access.loop(), overview, withoutMissing).join();
    String instant = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    System.err.println("writes waited for at most " + (view.pause().toMillis() + 1) + " ms");
    long openedNanos = System.nanoTime();
    PacedSource source = new PacedSource(view, bytesPerSecond, version);
    try {
      draft.begin();
      try (ViewCopy copy = new ViewCopy(draft.folder, draft.number, view.ticket(), source)) {
        copy.lead(draft);
      }
      return draft.finish(instant, view.missing());
    } finally {
      stall.noteAnswers(openedNanos, source.activeNanos());
      view.close().join();
    }
  }
}
