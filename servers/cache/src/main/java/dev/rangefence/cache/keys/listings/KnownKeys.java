package dev.rangefence.cache.keys.listings;

import dev.rangefence.cache.keys.claims.SortKey;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.store.KeyPage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The stretches of the key order in which one shard knows every key and its version. They don't
 * overlap, and each is learned and evicted whole. A page costs its own length and one search,
 * whatever else its tag holds. One thread only, but for {@link #ready}.
 *
 * <p>A stretch may also hold one {@link ReadyPage} that begins in it, which goes when it does.
 */
final class KnownKeys {
  /** Bounds the work of one insertion, and what one eviction loses. */
  private static final int MAX_ROWS_PER_STRETCH = 2 * KeyPage.MAX_ENTRIES;

  /** Bounds the work of one eviction. */
  private static final int MAX_SPARED = 64;

  // Heap sizes with 8-byte references, besides the bytes of the keys.
  private static final int ROW_BYTES = 128;
  private static final int STRETCH_BYTES = 384;

  /**
   * A page, and what it rests on.
   *
   * @param end the page stays the same unless a key from its start up to this point changes
   * @param sinceNanos no such key has changed after this
   */
  record Found(KeyPage page, SortKey end, long sinceNanos) {}

  private final NavigableMap<SortKey, Stretch> byStart = new TreeMap<>();
  private final SequencedSet<Stretch> leastRecentFirst = new LinkedHashSet<>();
  private final Map<Key, ReadyPage> readyByPrefix = new ConcurrentHashMap<>();
  private final LongConsumer onResize;
  private long bytes;

  /**
   * @param onResize hears each change of {@link #bytes}
   */
  KnownKeys(LongConsumer onResize) {
    this.onResize = onResize;
  }

  static SortKey startOf(long tenureId, PageRequest request) {
    Key after = request.after();
    return after == null
        ? SortKey.at(tenureId, request.prefix().asKey())
        : SortKey.after(tenureId, after);
  }

  /** Returns null unless all of the page is known, and also whether any key follows it. */
  @Nullable Found find(long tenureId, PageRequest request) {
    SortKey prefixEnd = SortKey.after(tenureId, request.prefix());
    List<KeyPage.Entry> rows = new ArrayList<>();
    Stretch latest = null;
    SortKey at = startOf(tenureId, request);
    SortKey end = prefixEnd;
    do {
      Stretch stretch = stretchAt(at);
      if (stretch == null) {
        return null;
      }
      leastRecentFirst.addLast(stretch);
      latest = latest == null || stretch.sinceNanos - latest.sinceNanos > 0 ? stretch : latest;
      int from = stretch.indexOf(at);
      int wanted = request.limit() + 1 - rows.size();
      rows.addAll(stretch.rows.subList(from, Math.min(stretch.indexOf(prefixEnd), from + wanted)));
      if (rows.size() > request.limit()) {
        end = SortKey.after(tenureId, rows.getLast().key());
      }
      at = stretch.end;
    } while (at.isBelow(end));
    return new Found(KeyPage.of(rows, request.limit()), end, latest.sinceNanos);
  }

  /** Takes a page that was {@linkplain #find found} in this turn, unless its stretch has gone. */
  void keepReady(long tenureId, ReadyPage page) {
    Stretch stretch = stretchAt(SortKey.at(tenureId, page.prefix()));
    if (stretch != null) {
      dropReady(stretch);
      stretch.ready = page;
      resize(page.heapBytes());
      readyByPrefix.put(page.prefix(), page);
    }
  }

  /** The page, if it is ready and current. From any thread. */
  @Nullable ReadyPage ready(PageRequest request) {
    ReadyPage page = readyByPrefix.get(request.prefix().asKey());
    return page != null && page.answers(request) ? page : null;
  }

  private void dropReady(Stretch stretch) {
    ReadyPage page = stretch.ready;
    if (page != null) {
      stretch.ready = null;
      readyByPrefix.remove(page.prefix(), page);
      resize(-page.heapBytes());
    }
  }

  /** Takes storage's answer to {@code request}, wherever nothing is known yet. */
  void learn(long tenureId, PageRequest request, KeyPage page, long sinceNanos) {
    SortKey at = startOf(tenureId, request);
    SortKey end =
        page.more()
            ? SortKey.after(tenureId, page.entries().getLast().key())
            : SortKey.after(tenureId, request.prefix());
    Stretch whole = new Stretch(at, end, page.entries(), sinceNanos);
    while (at.isBelow(end)) {
      Stretch known = stretchAt(at);
      if (known == null) {
        SortKey next = byStart.higherKey(at);
        known = whole.part(at, next != null && next.isBelow(end) ? next : end);
        add(known);
      }
      at = known.end;
    }
  }

  /** Notes a commit: the key's new version, or {@link Version#ABSENT} after a delete. */
  void set(long tenureId, Key key, Version version, long nowNanos) {
    SortKey at = SortKey.at(tenureId, key);
    Stretch stretch = stretchAt(at);
    if (stretch == null) {
      return;
    }
    int index = stretch.indexOf(at);
    if (index < stretch.rows.size() && stretch.rows.get(index).key().equals(key)) {
      resize(-bytesOf(stretch.rows.remove(index)));
    }
    if (!version.isAbsent()) {
      stretch.rows.add(index, new KeyPage.Entry(key, version));
      resize(bytesOf(stretch.rows.get(index)));
    }
    stretch.sinceNanos = nowNanos;
    if (stretch.rows.size() > MAX_ROWS_PER_STRETCH) {
      split(stretch, SortKey.at(tenureId, stretch.rows.get(MAX_ROWS_PER_STRETCH / 2).key()));
    } else if (stretch.rows.isEmpty()) {
      joinToEarlier(stretch);
    }
  }

  private void split(Stretch stretch, SortKey middle) {
    remove(stretch);
    add(stretch.part(stretch.start, middle));
    add(stretch.part(middle, stretch.end));
  }

  /**
   * Merges a stretch that has lost its last key into the one before. Without that, a prefix that is
   * used as a queue would begin with ever more empty stretches.
   */
  private void joinToEarlier(Stretch empty) {
    Map.Entry<SortKey, Stretch> lower = byStart.lowerEntry(empty.start);
    if (lower != null && lower.getValue().end.equals(empty.start)) {
      Stretch earlier = lower.getValue();
      remove(earlier);
      remove(empty);
      add(new Stretch(earlier.start, empty.end, earlier.rows, empty.sinceNanos));
    }
  }

  /** Drops the stretch that {@code key} lies in, because nobody knows what became of a write. */
  void forget(SortKey key) {
    Stretch stretch = stretchAt(key);
    if (stretch != null) {
      remove(stretch);
    }
  }

  /** Drops the stretches from {@code first} to {@code last} whose start is {@code stale}. */
  void forgetIf(SortKey first, SortKey last, Predicate<SortKey> stale) {
    byStart.subMap(first, true, last, true).values().stream()
        .filter(stretch -> stale.test(stretch.start))
        .toList()
        .forEach(this::remove);
  }

  /**
   * Drops the stretch that was read longest ago. There must be one. Other loops cannot change that
   * order, so their reads of a ready page count only now.
   */
  void evict() {
    for (int spared = 0; spared < MAX_SPARED && leastRecentFirst.getFirst().takeUse(); spared++) {
      leastRecentFirst.addLast(leastRecentFirst.getFirst());
    }
    remove(leastRecentFirst.getFirst());
  }

  /** The heap that it takes. */
  long bytes() {
    return bytes;
  }

  void checkInvariants() {
    SortKey reached = null;
    long counted = 0;
    Set<ReadyPage> held = new HashSet<>();
    for (Stretch stretch : byStart.values()) {
      Invariant.check(reached == null || !stretch.start.isBelow(reached), "stretches are apart");
      reached = stretch.start;
      for (KeyPage.Entry row : stretch.rows) {
        Invariant.check(reached.compareToKey(row.key()) <= 0, "a stretch's keys are in order");
        reached = SortKey.after(reached.tenureId(), row.key());
      }
      Invariant.check(!stretch.end.isBelow(reached), "a stretch's keys lie within it");
      reached = stretch.end;
      counted += stretch.bytes();
      if (stretch.ready != null) {
        counted += stretch.ready.heapBytes();
        held.add(stretch.ready);
      }
    }
    Invariant.check(held.containsAll(readyByPrefix.values()), "every ready page can be evicted");
    Invariant.check(counted == bytes, "the bytes of known keys are counted");
    Invariant.check(leastRecentFirst.size() == byStart.size(), "every stretch can be evicted");
  }

  private @Nullable Stretch stretchAt(SortKey key) {
    Map.Entry<SortKey, Stretch> floor = byStart.floorEntry(key);
    return floor != null && key.isBelow(floor.getValue().end) ? floor.getValue() : null;
  }

  private void add(Stretch stretch) {
    byStart.put(stretch.start, stretch);
    leastRecentFirst.add(stretch);
    resize(stretch.bytes());
  }

  private void remove(Stretch stretch) {
    dropReady(stretch);
    byStart.remove(stretch.start);
    leastRecentFirst.remove(stretch);
    resize(-stretch.bytes());
  }

  private void resize(long change) {
    bytes += change;
    onResize.accept(change);
  }

  private static long bytesOf(KeyPage.Entry row) {
    return (long) ROW_BYTES + row.key().length();
  }

  /** All keys from {@code start} up to, and not including, {@code end}. */
  private static final class Stretch {
    final SortKey start;
    final SortKey end;
    final List<KeyPage.Entry> rows;
    long sinceNanos;
    @Nullable ReadyPage ready;

    Stretch(SortKey start, SortKey end, List<KeyPage.Entry> rows, long sinceNanos) {
      this.start = start;
      this.end = end;
      this.rows = new ArrayList<>(rows);
      this.sinceNanos = sinceNanos;
    }

    Stretch part(SortKey from, SortKey to) {
      return new Stretch(from, to, rows.subList(indexOf(from), indexOf(to)), sinceNanos);
    }

    boolean takeUse() {
      return ready != null && ready.takeUse();
    }

    /** The number of rows below {@code point}. */
    int indexOf(SortKey point) {
      int low = 0;
      int high = rows.size();
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (point.compareToKey(rows.get(middle).key()) > 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    long bytes() {
      return rows.stream().mapToLong(KnownKeys::bytesOf).sum()
          + STRETCH_BYTES
          + start.length()
          + end.length();
    }
  }
}
