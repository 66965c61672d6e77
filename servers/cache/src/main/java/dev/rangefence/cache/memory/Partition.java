package dev.rangefence.cache.memory;

import static java.util.Comparator.comparingInt;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Compression;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Adds, removes and evicts the entries of some slices. One thread only.
 *
 * <p>Eviction is S3-FIFO, done a segment at a time. A new entry goes on probation, in a queue that
 * is kept to a tenth of the memory. If it is read before it reaches the end, it moves to the main
 * queue; if not, only its ghost stays, which lets it skip probation should it come back soon. At
 * the end of the main queue an entry pays one use to go round again, or is evicted if it has none.
 *
 * <p>The memory and both queues are the whole server's, so that one {@code {tag}} can use all of
 * it. Each partition holds the segments that it filled, and only its own thread cleans them.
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

  private final Index index;
  private final SegmentPool pool;
  private final long maxEntries;
  private final List<Partition> all;
  private final Executor thread;
  private final SegmentQueue probation = new SegmentQueue();
  private final SegmentQueue main = new SegmentQueue();
  private final SequencedSet<Segment> sparse = new LinkedHashSet<>();
  private final boolean expands;
  private final Ghosts ghosts = new Ghosts();
  private final AtomicBoolean askedForRoom = new AtomicBoolean();
  private volatile Set<Key> announced = Set.of();
  private boolean closed;
  private long segmentBytes;
  private long liveBytes;
  private long entries;
  private long evictions;

  /**
   * {@code all} are the partitions that share the pool and {@code maxEntries}, this one included.
   */
  Partition(
      Index index,
      SegmentPool pool,
      long maxEntries,
      List<Partition> all,
      Executor thread,
      boolean expands) {
    this.expands = expands;
    this.index = index;
    this.pool = pool;
    this.maxEntries = maxEntries;
    this.all = all;
    this.thread = thread;
  }

  /** Says whose entries are about to be removed. The set must not change. */
  public void announce(Set<Key> keys) {
    announced = keys;
  }

  /** For any thread. */
  public boolean isAnnounced(int hash) {
    Set<Key> keys = announced;
    return !keys.isEmpty() && keys.stream().anyMatch(key -> key.hashCode() == hash);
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
    Bytes given = value == null ? Bytes.EMPTY : value;
    Bytes bytes = expands ? Compression.expand(given) : given;
    int size = Entry.size(key.length(), Compression.stored(bytes).length);
    if (size > pool.limitBytes() / 4 / all.size() || !index.hasPlaceFor(key) || !makeRoom(size)) {
      return;
    }
    Entry entry = append(uses > 0 || ghosts.contains(key.hashCode()) ? main : probation, size);
    if (entry != null) {
      entry.write(key, version, bytes, sinceNanos, tenureId, uses);
      pool.chargeHeap(index.add(entry));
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

  /** Counts heap that is held for this partition's keys against the limit. It may be negative. */
  public void chargeHeap(long bytes) {
    pool.chargeHeap(bytes);
  }

  // Other threads read the next two for statistics, where a slightly old figure will do.

  long entries() {
    return entries;
  }

  long evictions() {
    return evictions;
  }

  private boolean hasTooManyEntries() {
    long total = 0;
    for (Partition partition : all) {
      total += partition.entries;
    }
    return total >= maxEntries;
  }

  /**
   * Keeps every partition's spare segments free. It leaves that to the one with the oldest entries,
   * as long as its own spare ones last.
   */
  private boolean makeRoom(int size) {
    if (!sparse.isEmpty() && liveBytes < segmentBytes * 2 / 3 && pool.isDry()) {
      compact();
    }
    long spareBytes = (long) SPARE_SEGMENTS * pool.segmentBytes();
    for (int cleanings = maxCleanings(size); isShortOf(size); cleanings--) {
      Partition oldest = nextToClean();
      if (!oldest.equals(this)) {
        oldest.askForRoom(size);
        if (pool.roomBytes() >= size + spareBytes) {
          return true;
        }
      }
      if (cleanings == 0) {
        return false;
      }
      clean();
    }
    return true;
  }

  private int maxCleanings(int size) {
    return MAX_CLEANINGS + 2 * size / pool.segmentBytes();
  }

  private boolean isShortOf(int size) {
    return pool.roomBytes() < size + (long) SPARE_SEGMENTS * pool.segmentBytes() * all.size()
        || hasTooManyEntries();
  }

  /** Ends its thread's use of the memory, even if another partition has asked it for room. */
  public void close() {
    closed = true;
  }

  /** From any thread. */
  private void askForRoom(int size) {
    if (askedForRoom.compareAndSet(false, true)) {
      thread.execute(() -> {
        askedForRoom.set(false);
        for (int left = maxCleanings(size);
            left > 0 && !closed && isShortOf(size) && nextToClean().equals(this);
            left--) {
          clean();
        }
      });
    }
  }

  /** This one, unless another's next segment has waited over twice as long. */
  private Partition nextToClean() {
    if (canCompact()) {
      return this;
    }
    boolean onProbation = isProbationsTurn();
    Partition chosen = this;
    long own = queue(onProbation).oldest();
    long before = own == SegmentQueue.NEVER ? own : own - (pool.now() - own);
    for (Partition other : all) {
      long oldest = other.queue(onProbation).oldest();
      if (oldest < before) {
        before = oldest;
        chosen = other;
      }
    }
    return chosen;
  }

  private boolean isProbationsTurn() {
    long excess = 0;
    for (Partition partition : all) {
      excess += partition.probation.size() * 9L - partition.main.size();
    }
    return excess > 0;
  }

  private SegmentQueue queue(boolean onProbation) {
    return onProbation ? probation : main;
  }

  private boolean canCompact() {
    return !sparse.isEmpty() && !hasTooManyEntries();
  }

  private void clean() {
    if (canCompact()) {
      compact();
    } else if (probation.size() > 0 && (main.size() == 0 || isProbationsTurn())) {
      evictFrom(probation);
    } else if (main.size() > 0) {
      evictFrom(main);
    }
  }

  private void compact() {
    Segment segment =
        sparse.stream()
            .limit(COMPACTION_CHOICES)
            .min(comparingInt(Segment::liveBytes))
            .orElseThrow();
    SegmentQueue queue = main.contains(segment) ? main : probation;
    segment.forEachLive(entry -> relocate(segment, entry, queue));
    review(segment);
  }

  private void evictFrom(SegmentQueue queue) {
    Segment segment = queue.removeFirst();
    if (segment.isCold()) {
      segment.forEachLive(entry -> keepOrEvict(segment, entry, queue));
      review(segment);
    } else {
      // Nearly all of it would survive, so it goes round whole and nothing is copied.
      segment.forEachLive(entry -> entry.setUses(Math.max(0, entry.uses() - 1)));
      main.add(segment, pool.now());
    }
  }

  private void keepOrEvict(Segment segment, Entry entry, SegmentQueue queue) {
    int uses = entry.uses();
    if (uses > 0) {
      entry.setUses(uses - 1);
      relocate(segment, entry, main);
    } else {
      if (queue == probation) {
        pool.chargeHeap(ghosts.add(entry.hash(), entries));
      }
      evict(segment, entry);
    }
  }

  private void relocate(Segment segment, Entry entry, SegmentQueue queue) {
    Entry copy = append(queue, entry.size());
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
    pool.chargeHeap(index.remove(entry));
    segment.remove(entry);
    liveBytes -= entry.size();
    entries--;
  }

  private @Nullable Entry append(SegmentQueue queue, int size) {
    Segment open = queue.open;
    if (open != null && open.fits(size)) {
      return open.append(size);
    }
    Segment fresh = pool.take(size);
    if (fresh == null) {
      return null;
    }
    segmentBytes += fresh.bytes();
    if (size > pool.segmentBytes()) {
      queue.add(fresh, pool.now());
    } else {
      queue.open = fresh;
      if (open != null) {
        queue.add(open, pool.now());
        review(open);
      }
    }
    return fresh.append(size);
  }

  /** Looks again at a segment that is no longer being filled. */
  private void review(Segment segment) {
    if (segment.isEmpty()) {
      probation.remove(segment);
      main.remove(segment);
      sparse.remove(segment);
      segmentBytes -= segment.bytes();
      pool.retire(segment);
    } else if (segment.isSparse()) {
      sparse.add(segment);
    }
  }
}
