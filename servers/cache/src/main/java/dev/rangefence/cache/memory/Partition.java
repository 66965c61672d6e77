package dev.rangefence.cache.memory;

import static java.util.Comparator.comparingInt;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Compression;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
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
 *
 * <p>A segment holds up to 14,000 entries, and this thread also answers hits. So a put cleans only
 * a few times its own size, for as long as the spare segments last.
 */
public final class Partition {
  /** Leaves room for survivors to be copied to, and for segments that readers still hold. */
  private static final int SPARE_SEGMENTS = 4;

  /** Bounds the time of one {@link #put}. Past it, the entry is simply not cached. */
  private static final int MAX_CLEANINGS = 8;

  private static final int LEAST_STEP_BYTES = 4 << 10;
  private static final int STEP_BYTES_PER_BYTE_PUT = 8;

  private static final int COMPACTION_CHOICES = 64;

  /** A segment is not closed while more than one part in so many is empty. */
  private static final int PARTS_PER_WASTED = 10;

  /** A segment that is being emptied. It keeps its place in its queue until it is. */
  private record Sweep(Segment segment, int offset, Consumer<Entry> action) {}

  private final Index index;
  private final SegmentPool pool;
  private final long maxEntries;
  private final boolean expands;
  private final List<Partition> all;
  private final Executor thread;
  private final SegmentQueue probation = new SegmentQueue();
  private final SegmentQueue main = new SegmentQueue();
  private final SequencedSet<Segment> sparse = new LinkedHashSet<>();
  private final Ghosts ghosts = new Ghosts();
  private final AtomicBoolean askedForRoom = new AtomicBoolean();
  private @Nullable Sweep sweep;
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
      boolean expands,
      List<Partition> all,
      Executor thread) {
    this.index = index;
    this.pool = pool;
    this.maxEntries = maxEntries;
    this.expands = expands;
    this.all = all;
    this.thread = thread;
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
    Bytes bytes = value == null ? Bytes.EMPTY : expands ? Compression.expand(value) : value;
    int size = Entry.size(key.length(), Compression.stored(bytes).length);
    if (size > pool.limitBytes() / 4 / all.size() || !makeRoom(size)) {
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
    if (!probation.isFilling(segment) && !main.isFilling(segment)) {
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
      sweep = sweep == null ? compaction() : sweep;
      clean(size);
    }
    long spareBytes = (long) SPARE_SEGMENTS * pool.segmentBytes();
    int cleanings = maxCleanings(size);
    while (isShortOf(size)) {
      Partition oldest = nextToClean();
      if (!oldest.equals(this)) {
        oldest.askForRoom(size, cleanings);
        if (pool.roomBytes() >= size + spareBytes) {
          return true;
        }
      }
      if (cleanings == 0) {
        return false;
      }
      if (clean(size)) {
        cleanings--;
      } else if (pool.roomBytes() >= size + spareBytes / 2 && !hasTooManyEntries()) {
        return true;
      }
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
  private void askForRoom(int size, int cleanings) {
    if (askedForRoom.compareAndSet(false, true)) {
      thread.execute(() -> {
        askedForRoom.set(false);
        if (cleanings > 0 && !closed && isShortOf(size) && nextToClean().equals(this)) {
          askForRoom(size, clean(size) ? cleanings - 1 : cleanings);
        }
      });
    }
  }

  /** This one, unless another's next segment has waited over twice as long. */
  private Partition nextToClean() {
    if (sweep != null || canCompact()) {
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

  /** Takes one step for a put of this size, and says whether it is through with a segment. */
  private boolean clean(int size) {
    Sweep due = sweep == null ? nextSweep() : sweep;
    if (due != null) {
      long bytes = LEAST_STEP_BYTES + (long) STEP_BYTES_PER_BYTE_PUT * size;
      int offset = due.segment.forEachLive(due.offset, bytes, due.action);
      sweep = new Sweep(due.segment, offset, due.action);
      review(due.segment);
    }
    return sweep == null;
  }

  private @Nullable Sweep nextSweep() {
    if (canCompact()) {
      return compaction();
    } else if (probation.size() > 0 && (main.size() == 0 || isProbationsTurn())) {
      return eviction(probation);
    }
    return main.size() > 0 ? eviction(main) : null;
  }

  private Sweep compaction() {
    Segment segment =
        sparse.stream()
            .limit(COMPACTION_CHOICES)
            .min(comparingInt(Segment::liveBytes))
            .orElseThrow();
    SegmentQueue queue = main.contains(segment) ? main : probation;
    return new Sweep(segment, 0, entry -> relocate(segment, entry, queue));
  }

  private @Nullable Sweep eviction(SegmentQueue queue) {
    Segment segment = queue.first();
    if (segment.isCold()) {
      return new Sweep(segment, 0, entry -> keepOrEvict(segment, entry, queue));
    }
    // Nearly all of it would survive, so it goes round whole and nothing is copied.
    segment.forEachLive(entry -> entry.setUses(Math.max(0, entry.uses() - 1)));
    queue.remove(segment);
    main.add(segment, pool.now());
    return null;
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
    if (open != null && size <= open.freeBytes()) {
      return open.append(size);
    }
    if (open != null
        && size <= open.bytes()
        && open.freeBytes() > open.bytes() / PARTS_PER_WASTED) {
      return appendElastic(queue, size);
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

  /** Its last entry runs past the usual end, so that none of it is wasted. */
  private @Nullable Entry appendElastic(SegmentQueue queue, int size) {
    Segment elastic = queue.elastic;
    if (elastic == null) {
      elastic = pool.takeElastic();
      if (elastic == null) {
        return null;
      }
      segmentBytes += elastic.bytes();
      queue.elastic = elastic;
    }
    int extraBytes = size - elastic.freeBytes();
    if (extraBytes < 0) {
      return elastic.append(size);
    }
    if (!pool.stretch(elastic, extraBytes)) {
      return null;
    }
    segmentBytes += extraBytes;
    queue.elastic = null;
    queue.add(elastic, pool.now());
    Entry last = elastic.append(size);
    review(elastic);
    return last;
  }

  /** Looks again at a segment that is no longer being filled. */
  private void review(Segment segment) {
    if (segment.isEmpty()) {
      sweep = sweep != null && sweep.segment.equals(segment) ? null : sweep;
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
