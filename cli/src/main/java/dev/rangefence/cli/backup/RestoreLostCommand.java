package dev.rangefence.cli.backup;

import dev.rangefence.cli.common.Confirmation;
import dev.rangefence.cli.common.SideBySide;
import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cli.data.Progress;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.control.admin.AdminException;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.internal.Change;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import dev.rangefence.store.Page;
import dev.rangefence.store.backup.TabletRestorer;
import dev.rangefence.store.directory.LostStorage;
import dev.rangefence.store.directory.StorageAdminException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Writes off lost groups, fills their tablets in other groups, takes the ranges there from their
 * owners, and only then lets the tablets serve (G15). So nobody sees them half full, and no write
 * of the restore can undo an application's.
 */
@Command(
    name = "restore-lost",
    description = "Give up lost storage groups, and restore only their tablets from a backup.")
public final class RestoreLostCommand extends TargetedCommand {
  private static final int THREADS = 32;
  private static final int PAGE_BYTES = 1 << 20;
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration PAUSE = Duration.ofMillis(200);

  @Parameters(
      paramLabel = "DIR",
      arity = "0..1",
      description = "The folder that 'backup' wrote to.")
  private @Nullable Path path;

  @Option(names = "--without-backup", description = "Leave the lost tablets empty. Give no DIR.")
  private boolean withoutBackup;

  @Option(
      names = "--group",
      paramLabel = "N",
      description = "Also give up this group, which has no leader but may have data left.")
  private List<Integer> named = new ArrayList<>();

  @Mixin private BackupChoice choice;
  @Mixin private Confirmation confirmation;

  @Override
  protected void run() throws IOException {
    if (withoutBackup == (path != null)) {
      throw new IllegalArgumentException("give either DIR or --without-backup");
    }
    LostStorage lost = target.storage().lost(named).join();
    if (lost.tablets().isEmpty()) {
      throw new CommandFailure(
          Exit.REFUSED,
          "no tablet is known to be lost. A group counts once each of its nodes has been empty for"
              + " 15 s, or silent for 'gone-after'. Name any other group without a leader by"
              + " --group");
    }
    BackupFolder folder = new BackupFolder(Objects.requireNonNullElse(path, Path.of("")));
    Manifest manifest = withoutBackup ? Manifest.empty("") : checkedBackup(folder, lost);
    confirmation.require(consequences(lost, manifest));
    LostStorage founded = target.storage().writeOff(lost).join();
    try {
      restore(founded, folder, manifest);
    } catch (CompletionException | IOException | StorageAdminException | AdminException e) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          Causes.unwrap(e).getMessage()
              + ". Some lost tablets may not serve yet: run this again, without --group",
          e);
    }
    System.out.println("restored " + founded.describe());
  }

  private Manifest checkedBackup(BackupFolder folder, LostStorage lost) throws IOException {
    try {
      Manifest manifest = folder.manifest(choice.in(folder)).orElseThrow();
      if (!folder.isOpenTo(target.access().clusterId().orElseThrow())) {
        throw new CommandFailure(Exit.REFUSED, folder + " holds another cluster's backups");
      }
      List<Interval> positions = lost.positions();
      BackupCheck.run(
          folder,
          manifest,
          part -> positions.stream().anyMatch(Manifest.PARTS.get(part)::overlaps));
      return manifest;
    } catch (DamagedBackup damage) {
      throw new CommandFailure(Exit.REFUSED, String.valueOf(damage.getMessage()), damage);
    }
  }

  private String consequences(LostStorage lost, Manifest manifest) {
    StringBuilder text = new StringBuilder();
    lost.groups()
        .forEach(group ->
            text.append(
                "Storage group %d on %s is lost.%n"
                    .formatted(group.id(), String.join(", ", group.members()))));
    return text
        + """
        That leaves %s, to restore. Their positions are %s.
        If you go on:
        - %s;
        - so a grant that was revoked there may return, and one that was given may be gone;
        - cache servers and clients drop their copies of those keys, and no other key changes;
        - a lost disk that returns is turned away, and its copy of those tablets is deleted.
        Rangefence cannot name the keys that change. Repeat your latest changes afterwards, the revocations first.
        To lose nothing, answer no, and bring the disks back.\
        """
            .formatted(
                lost.describe(),
                lost.positions(),
                withoutBackup
                    ? "all of their keys are gone for good"
                    : "their keys go back to the backup of " + manifest.instant());
  }

  private void restore(LostStorage lost, BackupFolder folder, Manifest manifest)
      throws IOException {
    Token token = target.admin().takeFloor().join();
    Progress progress = new Progress("restored", 0);
    ClusterAccess access = target.access();
    try (TabletRestorer restorer = new TabletRestorer(access.network(), access.loop(), token)) {
      restorer.follow(target.storage().overview().join());
      SideBySide.run(
          lost.tablets(),
          THREADS,
          tablet -> {
            persist(restorer, () -> restorer.found(tablet));
            readPages(
                tablet.bounds(),
                folder,
                manifest,
                page -> {
                  persist(restorer, () -> restorer.fill(tablet, page));
                  page.forEach(
                      saved -> progress.add(Objects.requireNonNull(saved.value()).length()));
                });
          });
      progress.report();
      target.admin().withTimeout(PATIENCE).vacate(lost.positions(), token).join();
      SideBySide.run(
          lost.tablets(), THREADS, tablet -> persist(restorer, () -> restorer.serve(tablet)));
    }
    if (!Waiting.until(
        PATIENCE, () -> target.storage().lost(List.of()).join().tablets().isEmpty())) {
      throw new IOException("some tablets are still lost");
    }
    // Scripts go on to use the keys. But there may be no cache server, so this may give up.
    Waiting.until(
        Duration.ofSeconds(10), () -> target.admin().status().join().unsettledRanges() == 0);
  }

  private static void readPages(
      Interval bounds, BackupFolder folder, Manifest manifest, Consumer<List<Change>> taker)
      throws IOException {
    List<Change> page = new ArrayList<>();
    long bytes = 0;
    for (int index : Manifest.INDEXES) {
      if (!Manifest.PARTS.get(index).overlaps(bounds)) {
        continue;
      }
      try (PartReader reader = new PartReader(folder, manifest.parts().get(index).layers())) {
        for (PartReader.Entry entry = reader.next(); entry != null; entry = reader.next()) {
          if (!bounds.contains(entry.key().position())) {
            continue;
          }
          if (page.size() == Page.MAX_ENTRIES
              || (bytes > 0 && bytes + entry.bytes() > PAGE_BYTES)) {
            taker.accept(List.copyOf(page));
            page.clear();
            bytes = 0;
          }
          page.add(new Change(entry.key(), reader.valueOf(entry)));
          bytes += entry.bytes();
        }
      }
    }
    taker.accept(page);
  }

  /** Repeats a step through changes of leaders. */
  private void persist(TabletRestorer restorer, Supplier<CompletableFuture<?>> step) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        step.get().join();
        return;
      } catch (CompletionException e) {
        if (StorageAdminException.in(e).kind() == StorageAdminException.Kind.REFUSED
            || System.nanoTime() - startNanos > PATIENCE.toNanos()) {
          throw e;
        }
        Waiting.sleep(PAUSE);
        restorer.follow(target.storage().overview().join());
      }
    }
  }
}
