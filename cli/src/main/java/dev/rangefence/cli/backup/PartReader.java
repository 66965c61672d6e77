package dev.rangefence.cli.backup;

import dev.rangefence.cli.backup.Manifest.Layer;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Compression;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads a part's keys in order, each from the newest layer that has it. Check its files first. */
final class PartReader implements Closeable {
  private static final int BUFFER_BYTES = 16 << 10;

  /** A key, and where its value lies. */
  record Entry(Key key, Version version, int layer, long offset, int header) {
    /** What the value takes in its file. */
    int length() {
      return Compression.storedLength(header);
    }

    long bytes() {
      return (long) key.length() + length();
    }
  }

  private final BackupFolder folder;
  private final List<Layer> layers;
  private final List<DataInputStream> keys = new ArrayList<>();
  private final List<DataInputStream> values = new ArrayList<>();
  private final long[] valuesPassed;

  /** The next entry of each layer. */
  private final Queue<Entry> heads =
      new PriorityQueue<>(Comparator.comparing(Entry::key).thenComparingInt(it -> -it.layer()));

  PartReader(BackupFolder folder, List<Layer> layers) throws IOException {
    this.folder = folder;
    this.layers = layers;
    this.valuesPassed = new long[layers.size()];
    for (Layer layer : layers) {
      keys.add(open(layer.keys()));
      advance(keys.size() - 1, 0);
    }
  }

  /** The next key that has a value, or null after the last. */
  @Nullable Entry next() throws IOException {
    while (!heads.isEmpty()) {
      Entry newest = heads.element();
      while (!heads.isEmpty() && heads.element().key().equals(newest.key())) {
        Entry passed = heads.remove();
        advance(passed.layer(), passed.offset() + passed.length());
      }
      if (!newest.version().isAbsent()) {
        return newest;
      }
    }
    return null;
  }

  /** Call it in the order of the keys. */
  Bytes valueOf(Entry entry) throws IOException {
    while (values.size() <= entry.layer()) {
      values.add(open(layers.get(values.size()).values()));
    }
    DataInputStream in = values.get(entry.layer());
    byte[] value = new byte[entry.length()];
    in.skipNBytes(entry.offset() - valuesPassed[entry.layer()]);
    in.readFully(value);
    valuesPassed[entry.layer()] = entry.offset() + entry.length();
    return Compression.restore(entry.header(), value);
  }

  private DataInputStream open(Manifest.Checksummed file) throws IOException {
    return new DataInputStream(
        new BufferedInputStream(Files.newInputStream(folder.resolve(file.file())), BUFFER_BYTES));
  }

  @Override
  public void close() throws IOException {
    for (Closeable file : keys) {
      file.close();
    }
    for (Closeable file : values) {
      file.close();
    }
  }

  private void advance(int layer, long offset) throws IOException {
    DataInputStream in = keys.get(layer);
    int high = in.read();
    if (high >= 0) {
      Key key = Key.wrap(in.readNBytes(high << Byte.SIZE | in.readUnsignedByte()));
      heads.add(new Entry(key, new Version(in.readLong()), layer, offset, in.readInt()));
    }
  }
}
