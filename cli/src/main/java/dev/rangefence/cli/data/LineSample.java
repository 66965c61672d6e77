package dev.rangefence.cli.data;

import dev.rangefence.cli.data.LineReader.Entry;
import dev.rangefence.control.admin.ImportMarks;
import dev.rangefence.core.Key;
import dev.rangefence.store.load.Digest;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The lines of a file that have the lowest hashes. Files that share a good part of their lines
 * share some of these too, whatever their order, and however they were cut or joined.
 */
final class LineSample {
  private static final int SIZE = 64;

  private final NavigableSet<Long> lowest = new TreeSet<>();

  void add(Entry entry) {
    add(Digest.of(entry.key(), entry.value()).sum());
  }

  void addAll(LineSample other) {
    other.lowest.forEach(this::add);
  }

  private void add(long hash) {
    if ((lowest.size() < SIZE || hash < lowest.last())
        && lowest.add(hash)
        && lowest.size() > SIZE) {
      lowest.pollLast();
    }
  }

  List<Key> marks() {
    return lowest.stream().map(ImportMarks::of).toList();
  }
}
