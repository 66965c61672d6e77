package dev.rangefence.cli.backup;

import dev.rangefence.cli.backup.Manifest.Part;
import dev.rangefence.cli.data.Progress;
import dev.rangefence.cli.data.Share;
import dev.rangefence.core.Key;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.backup.ClusterView;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * One process's work on one view. The process that opened the view <em>leads</em>: it alone writes
 * the draft and the manifest. Others may <em>help</em>. All leave a note of each part, for the
 * leader and for the next run.
 *
 * <p>Whoever copies a part holds its file lock, so that others take the free parts first. The
 * leader then copies the locked ones too, each until its helper's note appears. So it waits for no
 * helper, dead or paused. A note names its view, so no part of another instant can get into the
 * manifest.
 */
final class ViewCopy implements Closeable {
  private static final int MAX_THREADS = 64;
  private static final int PARTS = Manifest.PARTS.size();

  private final BackupFolder folder;
  private final int number;
  private final ClusterView.Ticket ticket;
  private final PartCopier.Source source;
  private final FileChannel locks;
  private final Progress progress = new Progress("backed up", 0);

  ViewCopy(BackupFolder folder, int number, ClusterView.Ticket ticket, PartCopier.Source source)
      throws IOException {
    this.folder = folder;
    this.number = number;
    this.ticket = ticket;
    this.source = source;
    this.locks = folder.openPartLocks();
  }

  /** Returns once every part of {@code draft} is as of this view. */
  void lead(Draft draft) throws IOException {
    Set<Integer> taken = ConcurrentHashMap.newKeySet();
    folder.offerView(number, ticket);
    try {
      forEachPart(index -> {
        if (tryLock(index) == null) {
          taken.add(index);
        } else {
          finish(draft, index, source);
        }
      });
      if (!taken.isEmpty()) {
        System.err.println("helping with up to " + taken.size() + " parts of other processes");
      }
      forEachPart(index -> {
        if (taken.contains(index)) {
          progress.leaveToOthers(-1.0 / PARTS);
          try {
            finish(draft, index, new UntilNoted(index));
          } catch (Noted _) {
            finish(draft, index, source);
          }
        }
      });
      progress.finish();
    } finally {
      // After a failure they are a base for the next view.
      for (int index = 0; index < PARTS; index++) {
        adopt(draft, index);
      }
    }
  }

  /** The leader keeps each lock, so that no helper copies the part again. */
  private void finish(Draft draft, int index, PartCopier.Source from) throws IOException {
    if (adopt(draft, index)) {
      progress.leaveToOthers(1.0 / PARTS);
    } else {
      Part part = copy(from, index, draft.part(index));
      if (!part.equals(draft.part(index))) {
        folder.savePart(number, ticket.id(), index, part);
      }
      draft.replace(index, part);
    }
  }

  private boolean adopt(Draft draft, int index) throws IOException {
    Optional<Part> copied = folder.savedPart(number, ticket.id(), index);
    if (copied.isPresent()) {
      draft.replace(index, copied.get());
    }
    return copied.isPresent();
  }

  /** Copies the parts that nobody else has begun, and counts them in {@code copied}. */
  void help(AtomicInteger copied) throws IOException {
    List<Part> earlier = folder.draft(number).orElse(Manifest.empty("")).parts();
    forEachPart(index -> {
      try (FileLock lock = tryLock(index)) {
        if (lock != null && isWanted(index)) {
          folder.savePart(number, ticket.id(), index, copy(source, index, earlier.get(index)));
          copied.incrementAndGet();
        } else if (lock != null) {
          progress.leaveToOthers(1.0 / PARTS);
        }
      }
    });
    progress.finish();
  }

  private boolean isWanted(int index) throws IOException {
    return folder.savedPart(number, ticket.id(), index).isEmpty()
        && folder.offeredView(number).filter(offered -> offered.id() == ticket.id()).isPresent();
  }

  private @Nullable FileLock tryLock(int index) throws IOException {
    FileLock lock = locks.tryLock(index, 1, false);
    if (lock == null) {
      progress.leaveToOthers(1.0 / PARTS);
    }
    return lock;
  }

  private Part copy(PartCopier.Source from, int index, Part earlier) throws IOException {
    return new PartCopier(from, folder, number, index, progress).copyOver(earlier);
  }

  private void forEachPart(Share.Job job) throws IOException {
    long groups = ticket.tablets().stream().map(ClusterView.Tablet::group).distinct().count();
    Share.ALL.forEach(
        PARTS, Math.clamp(2 * PacedSource.READS_PER_GROUP * groups, 1, MAX_THREADS), job);
  }

  /** Ends the leader's copy of a part that a helper has finished first. */
  private static final class Noted extends RuntimeException {}

  /** Storage, for as long as a part has no note. */
  private final class UntilNoted implements PartCopier.Source {
    private final int index;

    UntilNoted(int index) {
      this.index = index;
    }

    @Override
    public Page keys(Cursor cursor) {
      return unlessNoted().keys(cursor);
    }

    @Override
    public List<Stored> values(List<Key> keys) {
      return unlessNoted().values(keys);
    }

    private PartCopier.Source unlessNoted() {
      if (Uncheck.get(() -> folder.savedPart(number, ticket.id(), index)).isPresent()) {
        throw new Noted();
      }
      return source;
    }
  }

  @Override
  public void close() throws IOException {
    locks.close();
  }
}
