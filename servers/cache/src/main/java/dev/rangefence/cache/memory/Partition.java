package dev.rangefence.cache.memory;

import static java.util.Comparator.comparingInt;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Adds, removes and evicts the entries of some slices. One thread only.
 *
 * <p>Eviction is S3-FIFO, done a segment at a time. A new entry goes on probation, in a queue that
 * is kept to a tenth of the memory. If it is read before it reaches the end, it moves to the main
 * queue; if not, only its ghost stays, which lets it skip probation should it come back soon. At
 * the end of the main queue an entry pays one use to go round again, or is evicted if it has none.
 *
 * <p>Overwritten entries leave holes. Segments with many are compacted before anything is evicted,
 * and, once a third of the memory is holes, before any more is taken from the system.
 */
public final class Partition {
  /** Leaves room for survivors to be copied to, and for segments that readers still hold. */
  private static final int SPARE_SEGMENTS = 4;

  /** Bounds the time of one {@link #put}. Past it, the entry is simply not cached. */
  private static final int MAX_CLEANINGS = 8;

  private static final int COMPACTION_CHOICES = 64;

  /** Allowing one entry for this much of the limit keeps the index within an eighth of it. */
  private static final int LIMIT_BYTES_PER_ENTRY = 256;

  /** The segment that is being filled, and the full ones, oldest first. */
  private static final class Line {
    final SequencedSet<Segment> sealed = new LinkedHashSet<>();
    @Nullable Segment open;
  }

  private final Index index;
  private final SegmentPool pool;
  private final Line probation = new Line();
  private final Line main = new Line();
  private final SequencedSet<Segment> sparse = new LinkedHashSet<>();
  private final Ghosts ghosts = new Ghosts();
  private long indexBytes;
  private long otherHeapBytes;
  private long liveBytes;
  private long entries;
  private long evictions;

  Partition(Index index, SegmentPool pool) {
    this.index = index;
    this.pool = pool;
  }

  /**
   * Replaces the key's entry. If there is no room, the key is left without one.
   *
   * @param value null if, and only if, the version is {@link Version#ABSENT}
   * @param sinceNanos see {@link Entry#sinceNanos}
   * @param uses how often it is known to have been read, from 0 to {@link Entry#MAX_USES}
   */
  public void put(
      Key key, Version version, @Nullable Bytes value, long sinceNanos, long tenureId, int uses) {
    remove(key);
    Bytes bytes = value == null ? Bytes.EMPTY : value;
    int size = Entry.size(key.length(), bytes.length());
    if (size > pool.limitBytes() / 4 || !makeRoom(size)) {
      return;
    }
    Entry entry = append(uses > 0 || ghosts.contains(key.hashCode()) ? main : probation, size);
    if (entry != null) {
      entry.write(key, version, bytes, sinceNanos, tenureId, uses);
      indexBytes += index.add(entry);
      liveBytes += size;
      entries++;
    }
  }

  /** Returns the uses that the key's entry had, so that its successor can keep its standing. */
  public int remove(Key key) {
    Entry entry = index.find(key);
    if (entry == null) {
      return 0;
    }
    int uses = entry.uses();
    remove(entry);
    return uses;
  }

  private void remove(Entry entry) {
    Segment segment = pool.segmentOf(entry);
    unlink(segment, entry);
    if (segment != probation.open && segment != main.open) {
      review(segment);
    }
  }

  /** Counts heap that is held for this partition's keys against its limit. It may be negative. */
  public void chargeHeap(long bytes) {
    otherHeapBytes += bytes;
  }

  // Other threads read the next three for statistics, where a slightly old figure will do.

  long entries() {
    return entries;
  }

  long evictions() {
    return evictions;
  }

  long bytes() {
    return pool.allocatedBytes() + heapBytes();
  }

  private long heapBytes() {
    return indexBytes + ghosts.bytes() + otherHeapBytes;
  }

  private boolean hasTooManyEntries() {
    return entries >= pool.limitBytes() / LIMIT_BYTES_PER_ENTRY;
  }

  private boolean makeRoom(int size) {
    if (pool.isDry() && !sparse.isEmpty() && liveBytes < pool.inUseBytes() * 2 / 3) {
      compact();
    }
    long wantedBytes = size + (long) SPARE_SEGMENTS * pool.segmentBytes();
    int cleanings = MAX_CLEANINGS + 2 * size / pool.segmentBytes();
    while (pool.inUseBytes() + heapBytes() + wantedBytes > pool.limitBytes()
        || hasTooManyEntries()) {
      if (cleanings-- == 0) {
        return false;
      }
      clean();
    }
    return true;
  }

  private void clean() {
    if (!sparse.isEmpty() && !hasTooManyEntries()) {
      compact();
    } else if (probation.sealed.size() * 9 > main.sealed.size()) {
      evictFrom(probation);
    } else if (!main.sealed.isEmpty()) {
      evictFrom(main);
    }
  }

  private void compact() {
    Segment segment =
        sparse.stream()
            .limit(COMPACTION_CHOICES)
            .min(comparingInt(Segment::liveBytes))
            .orElseThrow();
    Line line = main.sealed.contains(segment) ? main : probation;
    segment.forEachLive(entry -> relocate(segment, entry, line));
    review(segment);
  }

  private void evictFrom(Line line) {
    Segment segment = line.sealed.removeFirst();
    if (segment.isCold()) {
      segment.forEachLive(entry -> keepOrEvict(segment, entry, line));
      review(segment);
    } else {
      // Nearly all of it would survive, so it goes round whole and nothing is copied.
      segment.forEachLive(entry -> entry.setUses(Math.max(0, entry.uses() - 1)));
      main.sealed.add(segment);
    }
  }

  private void keepOrEvict(Segment segment, Entry entry, Line line) {
    int uses = entry.uses();
    if (uses > 0) {
      entry.setUses(uses - 1);
      relocate(segment, entry, main);
    } else {
      if (line == probation) {
        ghosts.add(entry.hash(), entries);
      }
      evict(segment, entry);
    }
  }

  private void relocate(Segment segment, Entry entry, Line line) {
    Entry copy = append(line, entry.size());
    if (copy == null) {
      evict(segment, entry);
    } else {
      copy.copyFrom(entry);
      index.relocate(entry, copy);
      segment.remove(entry);
    }
  }

  private void evict(Segment segment, Entry entry) {
    unlink(segment, entry);
    evictions++;
  }

  private void unlink(Segment segment, Entry entry) {
    indexBytes += index.remove(entry);
    segment.remove(entry);
    liveBytes -= entry.size();
    entries--;
  }

  private @Nullable Entry append(Line line, int size) {
    Segment open = line.open;
    if (open != null && open.fits(size)) {
      return open.append(size);
    }
    Segment fresh = pool.take(size, heapBytes());
    if (fresh == null) {
      return null;
    }
    if (size > pool.segmentBytes()) {
      line.sealed.add(fresh);
    } else {
      line.open = fresh;
      if (open != null) {
        line.sealed.add(open);
        review(open);
      }
    }
    return fresh.append(size);
  }

  /** Looks again at a segment that is no longer being filled. */
  private void review(Segment segment) {
    if (segment.isEmpty()) {
      probation.sealed.remove(segment);
      main.sealed.remove(segment);
      sparse.remove(segment);
      pool.retire(segment);
    } else if (segment.isSparse()) {
      sparse.add(segment);
    }
  }
}
