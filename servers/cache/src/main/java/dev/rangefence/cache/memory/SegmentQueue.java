package dev.rangefence.cache.memory;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part of an eviction queue: the segment that is being filled, and the full ones,
 * oldest first. Other threads may read {@link #size} and {@link #oldest}.
 */
final class SegmentQueue {
  /** What {@link #oldest} gives for an empty queue. */
  static final long NEVER = Long.MAX_VALUE;

  @Nullable Segment open;

  private final SequencedSet<Segment> full = new LinkedHashSet<>();
  private volatile int size;
  private volatile long oldest = NEVER;

  int size() {
    return size;
  }

  /** When its first segment joined, by {@link SegmentPool#now}. */
  long oldest() {
    return oldest;
  }

  boolean contains(Segment segment) {
    return full.contains(segment);
  }

  void add(Segment segment, long now) {
    segment.setQueuedAt(now);
    full.add(segment);
    publish();
  }

  Segment removeFirst() {
    Segment first = full.removeFirst();
    publish();
    return first;
  }

  void remove(Segment segment) {
    full.remove(segment);
    publish();
  }

  private void publish() {
    size = full.size();
    oldest = full.isEmpty() ? NEVER : full.getFirst().queuedAt();
  }
}
