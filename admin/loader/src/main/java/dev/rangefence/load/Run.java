package dev.rangefence.load;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Raw;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Some neighbouring entries of one file, sorted by key, in a {@link Scratch}. They follow a table
 * of where each part of the positions starts, so a run takes no memory for its size.
 */
public record Run(Scratch scratch, long start) {
  public static final List<Interval> PARTS = Interval.ALL.divide(256);

  private static final int TABLE_BYTES = (PARTS.size() + 1) * Long.BYTES;

  /** A key's value in the file of this number. */
  public record Entry(Key key, int file, Bytes value) {
    /** Eight bytes have the key's length, the file's number and the value's header. */
    void writeTo(DataOutputStream out) throws IOException {
      out.writeLong((long) key.length() << 48 | (long) file << 32 | Compression.header(value));
      out.write(Raw.array(key));
      out.write(Compression.stored(value));
    }

    long bytes() {
      return (long) Long.BYTES + key.length() + Compression.stored(value).length;
    }
  }

  /** An entry whose value, which may be large, has yet to be read. */
  record Head(Key key, int file, int header) {
    static Head readFrom(DataInputStream in) throws IOException {
      long sizes = in.readLong();
      Key key = Key.wrap(read(in, (int) (sizes >>> 48)));
      return new Head(key, (int) (sizes >>> 32) & 0xffff, (int) sizes);
    }

    Entry withValueFrom(DataInputStream in) throws IOException {
      byte[] stored = read(in, Compression.storedLength(header));
      return new Entry(key, file, Compression.restore(header, stored));
    }

    private static byte[] read(DataInputStream in, int length) throws IOException {
      byte[] bytes = new byte[length];
      in.readFully(bytes);
      return bytes;
    }
  }

  /** Sorted entries that lie back to back, with no key twice for one file. */
  record Segment(Scratch scratch, long start, long bytes) {}

  /** Keeps only the last entry of each key. */
  public static Run write(List<Entry> entries, Scratch scratch) throws IOException {
    List<Entry> sorted = new ArrayList<>(entries);
    sorted.sort(Comparator.comparing(Entry::key)); // It is stable.
    List<Entry> kept = new ArrayList<>(sorted.size());
    for (Entry entry : sorted) {
      if (!kept.isEmpty() && kept.getLast().key().equals(entry.key())) {
        kept.removeLast();
      }
      kept.add(entry);
    }
    long[] sizes = new long[PARTS.size()];
    long total = TABLE_BYTES;
    int part = 0;
    for (Entry entry : kept) {
      while (!PARTS.get(part).contains(entry.key().position())) {
        part++;
      }
      sizes[part] += entry.bytes();
      total += entry.bytes();
    }
    Run run = new Run(scratch, scratch.reserve(total));
    try (DataOutputStream out = scratch.writerAt(run.start)) {
      long position = run.start + TABLE_BYTES;
      out.writeLong(position);
      for (long size : sizes) {
        position += size;
        out.writeLong(position);
      }
      for (Entry entry : kept) {
        entry.writeTo(out);
      }
    }
    return run;
  }

  Segment segment(int part) throws IOException {
    try (DataInputStream in = scratch.readerOf(start + (long) part * Long.BYTES, 2 * Long.BYTES)) {
      long from = in.readLong();
      return new Segment(scratch, from, in.readLong() - from);
    }
  }
}
