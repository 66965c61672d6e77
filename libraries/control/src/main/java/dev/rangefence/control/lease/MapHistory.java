package dev.rangefence.control.lease;

import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** The latest range map and the changes that led to it. One thread applies; any thread reads. */
public final class MapHistory {
  /** Enough for the takeover of a hundred servers with 64 ranges each, with room to spare. */
  private static final int MAX_CHANGES = 16_384;

  private final Deque<MapUpdate> recent = new ConcurrentLinkedDeque<>();
  private int recentChanges;
  private volatile RangeMap map = RangeMap.EMPTY;

  public RangeMap map() {
    return map;
  }

  /** Returns whether {@code update} fitted and was news. */
  public boolean apply(MapUpdate update) {
    RangeMap next = map.apply(update);
    if (next.epoch() == map.epoch()) {
      return false;
    }
    if (update.fromEpoch() == 0) {
      recent.clear();
      recentChanges = 0;
    } else {
      recent.addLast(update);
      recentChanges += update.size() + 1;
      while (recentChanges > MAX_CHANGES) {
        recentChanges -= recent.removeFirst().size() + 1;
      }
    }
    map = next;
    return true;
  }

  /** What brings a map at {@code epoch} up to date. */
  public MapUpdate since(long epoch) {
    MapUpdate changes = changesSince(epoch, Integer.MAX_VALUE);
    return changes == null ? map.whole() : changes;
  }

  /**
   * Like {@link #since}, but null where it would take a whole map, or over {@code limit} changes.
   */
  public @Nullable MapUpdate changesSince(long epoch, int limit) {
    if (epoch >= map.epoch()) {
      return MapUpdate.none(epoch);
    }
    Deque<MapUpdate> needed = new ArrayDeque<>();
    long changes = 0;
    for (Iterator<MapUpdate> older = recent.descendingIterator(); older.hasNext(); ) {
      MapUpdate update = older.next();
      if (!needed.isEmpty() && update.toEpoch() < needed.getFirst().fromEpoch()) {
        break; // A whole map came in meanwhile, and left a gap.
      }
      changes += update.size();
      if (changes > limit) {
        break;
      }
      needed.addFirst(update);
      if (update.fromEpoch() <= epoch) {
        return join(needed);
      }
    }
    return null;
  }

  private static MapUpdate join(Deque<MapUpdate> updates) {
    List<CacheServer> joined = new ArrayList<>();
    List<MapUpdate.Span> spans = new ArrayList<>();
    List<Long> left = new ArrayList<>();
    for (MapUpdate update : updates) {
      joined.addAll(update.joined());
      spans.addAll(update.spans());
      left.addAll(update.left());
    }
    return new MapUpdate(
        updates.getFirst().fromEpoch(), updates.getLast().toEpoch(), joined, spans, left);
  }
}
