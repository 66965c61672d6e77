package dev.rangefence.cli.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.rangefence.cli.backup.Manifest.Part;
import dev.rangefence.cli.data.Share;
import dev.rangefence.core.Interval;
import dev.rangefence.store.backup.ClusterView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** A backup that is being written. Each part is as of some earlier instant. For any thread. */
final class Draft {
  private static final int CHECKING_THREADS = 8;

  final BackupFolder folder;
  final int number;
  private final String cluster;
  private final List<Part> parts;
  private final BitSet copied = new BitSet();

  /** Is the next backup in {@code folder}, or takes up the last if that is not whole. */
  Draft(BackupFolder folder, String cluster) throws IOException {
    this.folder = folder.occupy();
    this.cluster = cluster;
    folder.requireToBelongTo(cluster);
    List<Integer> numbers = folder.numbers();
    int last = numbers.isEmpty() ? 0 : numbers.getLast();
    number = last == 0 || folder.isWhole(last) ? last + 1 : last;
    parts = new ArrayList<>(baseOf(folder, numbers, cluster).parts());
    takeNotesOfStoppedRun();
  }

  private void takeNotesOfStoppedRun() throws IOException {
    try {
      ClusterView.Ticket view = folder.offeredView(number).orElse(null);
      if (view != null
          && folder.draft(number).filter(it -> it.clusterId().equals(cluster)).isPresent()) {
        for (int index = 0; index < parts.size(); index++) {
          parts.set(index, folder.savedPart(number, view.id(), index).orElse(parts.get(index)));
        }
      }
    } catch (DamagedBackup | JsonProcessingException damage) {
      System.err.println(
          "the notes of the stopped run are damaged, so some parts are copied again");
    }
  }

  /**
   * Reads the values that this backup would build on, and has the parts with a damaged file copied
   * afresh. That may take hours, so it comes before the backup has its instant.
   */
  void dropDamagedParts() throws IOException {
    Share.ALL.forEach(
        Manifest.PARTS.size(),
        CHECKING_THREADS,
        index -> {
          try {
            for (Manifest.Layer layer : part(index).layers()) {
              folder.checkContent(layer.values());
            }
          } catch (DamagedBackup damage) {
            System.err.println("copying a part afresh, since " + damage.getMessage());
            drop(index);
          }
        });
  }

  private synchronized void drop(int index) {
    parts.set(index, Part.EMPTY);
  }

  /** Makes its folder. A run that is refused before this leaves no unfinished backup behind. */
  synchronized void begin() throws IOException {
    folder.withdrawView(number); // Of a run that was killed.
    folder.deleteLeftovers(number, unfinished()); // They may have filled the disk.
    folder.saveDraft(number, unfinished());
    folder.deleteLeftovers(number, unfinished()); // Those that only the former draft named.
  }

  synchronized Part part(int index) {
    return parts.get(index);
  }

  synchronized void replace(int index, Part part) {
    parts.set(index, part);
    copied.set(index);
  }

  /** How many parts this run has copied at least once. */
  synchronized int partsCopied() {
    return copied.cardinality();
  }

  /** Call it once every part has been copied from the view of {@code instant}. */
  synchronized Manifest finish(String instant) throws IOException {
    return finish(instant, List.of());
  }

  /** The same for a view that lacks some positions. */
  synchronized Manifest finish(String instant, List<Interval> missing) throws IOException {
    Manifest manifest = Manifest.of(cluster, instant, List.copyOf(parts), missing);
    folder.finish(number, manifest);
    return manifest;
  }

  private Manifest unfinished() {
    return Manifest.of(cluster, "", List.copyOf(parts), List.of());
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
