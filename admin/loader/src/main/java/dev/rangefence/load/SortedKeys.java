package dev.rangefence.load;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.load.Run.Entry;
import dev.rangefence.load.Run.Head;
import dev.rangefence.load.Run.Segment;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys of some files in the order of a scan, each with the value of its last line. Each part of
 * the positions is merged from the files' runs by itself, so threads may take one each.
 */
public final class SortedKeys {
  /** Each segment that is being merged holds a buffer and a key: 18 MiB in all. */
  private static final int FAN_IN = 512;

  private final List<Run> runs;

  /** No order among files says which of the two is meant. */
  public static final class TwoValues extends RuntimeException {
    public TwoValues(Key key) {
      super(
          ("two files give the key %s different values, so the cluster stays closed. Remove one,"
                  + " and start again on empty nodes")
              .formatted(key));
    }
  }

  /**
   * @param runs file by file, and each file's in the order of its lines
   */
  public SortedKeys(List<Run> runs) {
    this.runs = runs;
  }

  /** Gives each key in one of {@link Run#PARTS}, once. */
  public void give(int part, BiConsumer<Key, Bytes> taker) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Run run : runs) {
      Segment segment = run.segment(part);
      if (segment.bytes() > 0) {
        segments.add(segment);
      }
    }
    give(segments, taker);
  }

  private void give(List<Segment> segments, BiConsumer<Key, Bytes> taker) throws IOException {
    if (segments.size() > FAN_IN) {
      try (Scratch scratch = new Scratch(segments.getFirst().scratch().folder())) {
        List<Segment> fewer = new ArrayList<>();
        for (int from = 0; from < segments.size(); from += FAN_IN) {
          fewer.add(
              join(segments.subList(from, Math.min(segments.size(), from + FAN_IN)), scratch));
        }
        give(fewer, taker);
      }
      return;
    }
    Merge merge = new Merge(segments);
    Entry given = null;
    for (Entry entry = merge.next(); entry != null; entry = merge.next()) {
      if (given == null || !given.key().equals(entry.key())) {
        taker.accept(entry.key(), entry.value());
      } else if (!given.value().equals(entry.value())) {
        throw new TwoValues(entry.key());
      }
      given = entry;
    }
  }

  private static Segment join(List<Segment> segments, Scratch scratch) throws IOException {
    long start = scratch.reserve(segments.stream().mapToLong(Segment::bytes).sum());
    long bytes = 0;
    Merge merge = new Merge(segments);
    try (DataOutputStream out = scratch.writerAt(start)) {
      for (Entry entry = merge.next(); entry != null; entry = merge.next()) {
        entry.writeTo(out);
        bytes += entry.bytes();
      }
    }
    return new Segment(scratch, start, bytes);
  }

  /** Each key once for each file that has it. */
  private static final class Merge {
    private final Queue<Reader> readers = new PriorityQueue<>();

    Merge(List<Segment> segments) throws IOException {
      for (Segment segment : segments) {
        readers.add(new Reader(segment, readers.size()));
      }
    }

    @Nullable Entry next() throws IOException {
      Entry last = null;
      while (!readers.isEmpty() && (last == null || readers.element().replaces(last))) {
        Reader reader = readers.remove();
        last = reader.take();
        if (reader.bytesLeft > 0) {
          readers.add(reader);
        }
      }
      return last;
    }
  }

  /** Stands at the next entry of a segment that has one. */
  private static final class Reader implements Comparable<Reader> {
    long bytesLeft;
    private final DataInputStream in;
    private final int number;
    private Head head;

    /** The head's, which nearly always decides the order. */
    private long position;

    Reader(Segment segment, int number) throws IOException {
      this.number = number;
      bytesLeft = segment.bytes();
      in = segment.scratch().readerOf(segment.start(), bytesLeft);
      head = Head.readFrom(in);
      position = head.key().position();
    }

    boolean replaces(Entry earlier) {
      return head.file() == earlier.file() && head.key().equals(earlier.key());
    }

    Entry take() throws IOException {
      Entry entry = head.withValueFrom(in);
      bytesLeft -= entry.bytes();
      if (bytesLeft > 0) {
        head = Head.readFrom(in);
        position = head.key().position();
      }
      return entry;
    }

    /** A file's segments are neighbours, so their numbers keep its entries of a key together. */
    @Override
    public int compareTo(Reader other) {
      if (position != other.position) {
        return Long.compare(position, other.position);
      }
      int byKey = head.key().compareTo(other.head.key());
      return byKey == 0 ? Integer.compare(number, other.number) : byKey;
    }
  }
}
