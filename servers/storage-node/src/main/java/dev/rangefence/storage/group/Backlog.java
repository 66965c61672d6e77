package dev.rangefence.storage.group;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Change;
import dev.rangefence.store.Page;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The keys of a moving tablet that have changed since they were copied, and how long their copy
 * would take. They go in <i>waves</i>: some pages are sent at once, and all are awaited.
 *
 * <p>A wave that the writers make good by over half is followed by one twice as wide. The widest is
 * several times what a {@link Committer} lets into the log at once, so it outruns the writers
 * unless the way to the receiver is that much slower than the sender's own commits.
 */
final class Backlog {
  private static final int MOST_PAGES = 16;

  /** The copy is given up after this many of the widest waves without a new low. */
  private static final int MOST_VAIN_WAVES = 8;

  /** A page also ends at a number of records, so a small one counts for its share of that. */
  private static final int LEAST_RECORD_BYTES = Page.TARGET_BYTES / Page.MAX_ENTRIES;

  private final SequencedMap<Key, Integer> bytesByKey = new LinkedHashMap<>();
  private long bytes;
  private int pagesPerWave;
  private long bytesBeforeWave;
  private long waveBytes;
  private long waveNanos;
  private long lowestBytes = Long.MAX_VALUE;
  private int vainWaves;

  Backlog(int pagesPerWave) {
    this.pagesPerWave = pagesPerWave;
  }

  void add(Change change) {
    int valueBytes = change.value() == null ? 0 : change.value().length();
    int size = Math.max(LEAST_RECORD_BYTES, change.key().length() + valueBytes);
    Integer earlier = bytesByKey.put(change.key(), size);
    bytes += size - (earlier == null ? 0 : earlier);
  }

  boolean isEmpty() {
    return bytesByKey.isEmpty();
  }

  /** Removes the pages of the next wave. A key that changes after this call is added again. */
  List<List<Key>> takeWave() {
    bytesBeforeWave = bytes;
    List<List<Key>> pages = new ArrayList<>();
    while (!isEmpty() && pages.size() < pagesPerWave) {
      pages.add(takePage());
    }
    waveBytes = bytesBeforeWave - bytes;
    return pages;
  }

  /** The last wave has arrived, after {@code nanos}. */
  void noteArrived(long nanos) {
    waveNanos = nanos;
    vainWaves = pagesPerWave == MOST_PAGES && bytes >= lowestBytes ? vainWaves + 1 : 0;
    lowestBytes = Math.min(lowestBytes, bytes);
    if (2 * (bytesBeforeWave - bytes) < waveBytes) {
      pagesPerWave = Math.min(2 * pagesPerWave, MOST_PAGES);
    }
  }

  /** Whether all of it would arrive within {@code time}, at the pace of the last wave. */
  boolean fitsIn(Duration time) {
    return isEmpty()
        || (waveBytes > 0 && waveNanos * Math.ceilDiv(bytes, waveBytes) <= time.toNanos());
  }

  boolean isOutrun() {
    return vainWaves >= MOST_VAIN_WAVES;
  }

  private List<Key> takePage() {
    List<Key> keys = new ArrayList<>();
    for (long before = bytes; !isEmpty() && before - bytes < Page.TARGET_BYTES; ) {
      Map.Entry<Key, Integer> oldest = bytesByKey.pollFirstEntry();
      keys.add(oldest.getKey());
      bytes -= oldest.getValue();
    }
    return keys;
  }
}
