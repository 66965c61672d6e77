package dev.rangefence.cli.backup;

import dev.rangefence.cli.backup.Manifest.Part;
import dev.rangefence.cli.data.Progress;
import dev.rangefence.store.backup.ClusterView;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A backup that is being written, by one process or several. For any thread.
 *
 * <p>Whoever copies a part claims it first, and notes how far it has got. A note from an earlier
 * view, or of half a part, is still a good base: the next copy compares every key's version.
 */
final class Draft {
  private static final String VIEW = "view";

  /** {@code wholeIn} is the view that the part was copied from to its end, or else 0. */
  record Note(String cluster, long wholeIn, Part part) {}

  final BackupFolder folder;
  final int number;
  private final String cluster;
  private final Manifest base;

  /**
   * The base where storage is lost. It may be of the cluster that this one was restored from, whose
   * versions do not recur here (I2).
   */
  private final Manifest lastWhole;

  private final Map<Integer, Part> whole = new ConcurrentHashMap<>();
  private volatile long advancedNanos = System.nanoTime();

  /** Is the next backup in {@code folder}, or takes up the last if that is not whole. */
  Draft(BackupFolder folder, String cluster) throws IOException {
    this.folder = folder;
    this.cluster = cluster;
    List<Integer> numbers = folder.numbers();
    int last = numbers.isEmpty() ? 0 : numbers.getLast();
    number = last == 0 || folder.isWhole(last) ? last + 1 : last;
    base = baseOf(folder, numbers, cluster);
    Integer previous = folder.lastWhole(_ -> true).orElse(null);
    lastWhole = previous == null ? base : folder.manifest(previous).orElseThrow();
  }

  /** Makes its folder. A run that is refused before this leaves no unfinished backup behind. */
  void begin(ClusterView.Handle view) throws IOException {
    folder.saveDraft(number, base);
    folder.saveNote(number, VIEW, view);
  }

  /** The view that the backup's own process has opened last. */
  Optional<ClusterView.Handle> view() throws IOException {
    return folder.note(number, VIEW, ClusterView.Handle.class);
  }

  /**
   * Copies a part from {@code view}, unless another process has done so.
   *
   * @return false if another process is at it
   */
  boolean copy(
      int index, long view, PartCopier.Source source, FileChannel claims, Progress progress)
      throws IOException {
    try (FileLock claim = claims.tryLock(index, 1, false)) {
      if (claim == null) {
        return false;
      }
      boolean lost = source.hasLost(Manifest.PARTS.get(index));
      Note note =
          folder
              .note(number, "part-" + index, Note.class)
              .filter(found -> found.cluster().equals(cluster))
              // Where storage is lost nothing is compared, so only a whole backup is a good base.
              .filter(found -> found.wholeIn() == view || !lost)
              .orElse(new Note(cluster, 0, (lost ? lastWhole : base).parts().get(index)));
      Part part = note.part();
      if (note.wholeIn() != view) {
        part =
            new PartCopier(source, folder, number, index, progress)
                .copyOver(part, PartCopier.LAYER_BYTES, half -> noteHalf(index, half));
        folder.saveNote(number, "part-" + index, new Note(cluster, view, part));
      }
      if (whole.put(index, part) == null) {
        advancedNanos = System.nanoTime();
      }
      progress.setPercent(100 * whole.size() / Manifest.PARTS.size());
      return true;
    }
  }

  /** The time since any part last grew towards its first whole copy. */
  Duration stall() {
    return Duration.ofNanos(System.nanoTime() - advancedNanos);
  }

  /** Call it once {@link #copy} has succeeded for every part, with the view of {@code instant}. */
  Manifest finish(String instant, String lost) throws IOException {
    folder.noteLoss(number, lost);
    List<Part> parts = List.copyOf(new TreeMap<>(whole).values());
    Manifest manifest = new Manifest(Manifest.FORMAT, cluster, instant, parts);
    folder.finish(number, manifest);
    return manifest;
  }

  private void noteHalf(int index, Part half) throws IOException {
    folder.saveNote(number, "part-" + index, new Note(cluster, 0, half));
    if (!whole.containsKey(index)) {
      advancedNanos = System.nanoTime();
    }
  }

  /** Versions mean nothing from one cluster to the next, so another cluster's is no base. */
  private static Manifest baseOf(BackupFolder folder, List<Integer> numbers, String cluster)
      throws IOException {
    for (int number : numbers.reversed()) {
      try {
        Optional<Manifest> found =
            folder.isWhole(number) ? folder.manifest(number) : folder.draft(number);
        if (found.isPresent() && found.get().clusterId().equals(cluster)) {
          return found.get();
        }
      } catch (DamagedBackup damage) {
        System.err.println("not building on backup " + number + ", since " + damage.getMessage());
      }
    }
    return Manifest.empty(cluster);
  }
}
