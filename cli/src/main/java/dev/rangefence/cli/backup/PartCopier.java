package dev.rangefence.cli.backup;

import dev.rangefence.cli.backup.Manifest.Layer;
import dev.rangefence.cli.backup.Manifest.Part;
import dev.rangefence.cli.data.Progress;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Brings one part of a backup up to date. It walks through storage's keys and the part's side by
 * side, and fetches only the values whose versions differ. What differs becomes a new layer.
 */
final class PartCopier {
  private static final int MAX_LAYERS = 64;

  /** Storage as of one instant. */
  interface Source {
    /** The next keys that have a value, with their versions. */
    Page keys(Cursor cursor);

    /** The values of the first few of some keys from one page. */
    List<Stored> values(List<Key> keys);
  }

  private final Source source;
  private final BackupFolder folder;
  private final int number;
  private final int part;
  private final Progress progress;
  private final List<Key> changed = new ArrayList<>();
  private @Nullable LayerWriter writer;
  private long keys;
  private long bytes;
  private long shownKeys;
  private long fetchedBytes;
  private boolean compressed;

  PartCopier(Source source, BackupFolder folder, int number, int part, Progress progress) {
    this.source = source;
    this.folder = folder;
    this.number = number;
    this.part = part;
    this.progress = progress;
  }

  Part copyOver(Part earlier) throws IOException {
    List<Layer> layers = new ArrayList<>(isWorthKeeping(earlier) ? earlier.layers() : List.of());
    compressed = earlier.compressed() && !layers.isEmpty();
    try (PartReader old = new PartReader(folder, List.copyOf(layers))) {
      compare(old);
      if (writer != null) {
        layers.add(writer.finish());
      }
    } finally {
      if (writer != null) {
        writer.close();
      }
    }
    return new Part(keys, bytes, layers, compressed);
  }

  /** Starting afresh now and then keeps a restore's work within about twice the data. */
  private boolean isWorthKeeping(Part earlier) throws IOException {
    long stored = earlier.layers().stream().mapToLong(Layer::bytes).sum();
    long live = earlier.bytes() + earlier.keys() * LayerWriter.OVERHEAD_BYTES;
    if (earlier.layers().size() >= MAX_LAYERS || stored > 2 * live) {
      return false;
    }
    try {
      for (Layer layer : earlier.layers()) {
        folder.checkContent(layer.keys());
        folder.checkSize(layer.values());
      }
      return true;
    } catch (DamagedBackup damage) {
      System.err.println("copying a part afresh, since " + damage.getMessage());
      return false;
    }
  }

  private void compare(PartReader old) throws IOException {
    PartReader.Entry had = old.next();
    Cursor cursor = Cursor.over(Manifest.PARTS.get(part));
    while (cursor != null) {
      Page page = source.keys(cursor);
      List<Key> deleted = new ArrayList<>();
      for (Page.Entry now : page.entries()) {
        while (had != null && had.key().compareTo(now.key()) < 0) {
          noteDeleted(had.key(), deleted);
          had = old.next();
        }
        if (had != null && had.key().equals(now.key()) && had.version().equals(now.version())) {
          count(had.bytes(), 0);
        } else {
          changed.add(now.key());
        }
        if (had != null && had.key().equals(now.key())) {
          had = old.next();
        }
      }
      writeInOrder(deleted);
      progress.advance(shareLeft(cursor) - shareLeft(page.next()));
      cursor = page.next();
    }
    while (had != null) {
      write(had.key(), Stored.ABSENT);
      had = old.next();
    }
  }

  /** Of all positions. */
  private static double shareLeft(@Nullable Cursor cursor) {
    Interval left = cursor == null ? new Interval(0, 0) : cursor.interval();
    return (left.last() - left.first()) / 0x1p64;
  }

  private void noteDeleted(Key key, List<Key> deleted) throws IOException {
    deleted.add(key);
    if (deleted.size() == Page.MAX_ENTRIES) {
      writeInOrder(deleted);
    }
  }

  /** Fetches the changed values, and writes them with the deletions in between. */
  private void writeInOrder(List<Key> deleted) throws IOException {
    int fetched = 0;
    int passed = 0;
    while (fetched < changed.size()) {
      for (Stored stored : source.values(List.copyOf(changed.subList(fetched, changed.size())))) {
        Key key = changed.get(fetched);
        fetched++;
        for (; passed < deleted.size() && deleted.get(passed).compareTo(key) < 0; passed++) {
          write(deleted.get(passed), Stored.ABSENT);
        }
        write(key, stored);
        int header = Compression.header(Objects.requireNonNull(stored.value()));
        int length = Compression.storedLength(header);
        compressed |= Compression.isFlagged(header);
        count((long) key.length() + length, length);
      }
      showProgress();
    }
    showProgress();
    for (Key key : deleted.subList(passed, deleted.size())) {
      write(key, Stored.ABSENT);
    }
    changed.clear();
    deleted.clear();
  }

  private void count(long keyAndValueBytes, int fetchedBytes) {
    keys++;
    bytes += keyAndValueBytes;
    this.fetchedBytes += fetchedBytes;
  }

  private void showProgress() {
    progress.add(keys - shownKeys, fetchedBytes);
    shownKeys = keys;
    fetchedBytes = 0;
  }

  private void write(Key key, Stored stored) throws IOException {
    if (writer == null) {
      writer = new LayerWriter(folder, folder.newLayerName(number, part));
    }
    writer.add(key, stored);
  }
}
