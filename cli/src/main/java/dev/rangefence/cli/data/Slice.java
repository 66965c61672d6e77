package dev.rangefence.cli.data;

import dev.rangefence.cli.common.Share;
import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.core.Key;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.io.input.BoundedInputStream;

/** Some whole lines of a file, which can be read by themselves. */
record Slice(Path file, int index, long from, long to) {
  private static final long LEAST_BYTES = 4 << 20;

  /**
   * What a slice holds.
   *
   * @param ends its first and its last key, if it has any
   * @param ascends whether each key sorts above the one before
   */
  record Survey(long entries, List<Key> ends, boolean ascends, List<String> marks) {
    /** Whether the keys of all these slices are in order, as an export's are, and so distinct. */
    static boolean ascend(List<Survey> surveys) {
      Key last = null;
      for (Survey survey : surveys) {
        if (!survey.ends.isEmpty()) {
          if (!survey.ascends || (last != null && last.compareTo(survey.ends.getFirst()) >= 0)) {
            return false;
          }
          last = survey.ends.getLast();
        }
      }
      return true;
    }
  }

  /**
   * Cuts a file alike in every process. Gzip can be read only from its start, so it stays whole.
   */
  static List<Slice> of(Path file) throws IOException {
    long size = Files.size(file);
    long count = Math.clamp(size / LEAST_BYTES, 1, Share.MOST);
    try (InputStream in = Files.newInputStream(file)) {
      count = Gzip.begins(in) ? 1 : count;
    }
    List<Slice> slices = new ArrayList<>();
    long from = 0;
    for (long i = 1; i <= count; i++) {
      long to = i == count ? size : nextLine(file, size / count * i);
      if (to > from || slices.isEmpty()) {
        slices.add(new Slice(file, slices.size(), from, to));
        from = to;
      }
    }
    return slices;
  }

  private static long nextLine(Path file, long offset) throws IOException {
    try (InputStream in = new BufferedInputStream(openAt(file, offset))) {
      long next = offset;
      for (int each = in.read(); each >= 0; each = in.read()) {
        next++;
        if (each == '\n') {
          break;
        }
      }
      return next;
    }
  }

  private static InputStream openAt(Path file, long offset) throws IOException {
    return Channels.newInputStream(Files.newByteChannel(file).position(offset));
  }

  /** Shows each entry to {@code taker}, and returns the export's marks among them. */
  List<String> read(Consumer<Entry> taker) throws IOException {
    try (InputStream in =
        BoundedInputStream.builder()
            .setInputStream(openAt(file, from))
            .setMaxCount(to - from)
            .get()) {
      LineReader lines = new LineReader(toString(), in);
      lines.forEach(taker);
      return lines.marks();
    }
  }

  Survey survey() throws IOException {
    var seen =
        new Object() {
          final List<Key> ends = new ArrayList<>();
          long entries;
          boolean ascends = true;
        };
    List<String> marks =
        read(entry -> {
          if (seen.entries == 0) {
            seen.ends.add(entry.key());
          } else {
            seen.ascends &= seen.ends.removeLast().compareTo(entry.key()) < 0;
          }
          seen.ends.add(entry.key());
          seen.entries++;
        });
    return new Survey(seen.entries, seen.ends, seen.ascends, marks);
  }

  /** Lines are counted from the slice's start. */
  @Override
  public String toString() {
    return from == 0 ? file.toString() : file + " after byte " + from;
  }
}
