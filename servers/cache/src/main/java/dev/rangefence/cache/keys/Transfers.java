package dev.rangefence.cache.keys;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the shards need to know of the copies that are under way, to or from here. Any thread. */
public final class Transfers {
  /** About 12 MB of heap. A log that would pass it is closed, and its copy checked by storage. */
  private static final int MAX_HASHES = 1 << 18;

  private final List<WriteLog> logs = new CopyOnWriteArrayList<>();
  private final AtomicInteger hashes = new AtomicInteger();
  private final Map<Long, Arrival> arrivals = new ConcurrentHashMap<>();
  private final AtomicLong lastLabel = new AtomicLong();

  /** The caller must close the log. */
  public WriteLog logWrites(Interval interval) {
    WriteLog log = new WriteLog(this, interval);
    logs.add(log);
    return log;
  }

  void willWrite(Key key) {
    for (WriteLog log : logs) {
      log.willWrite(key);
    }
  }

  /** Returns whether the logs are still within their bound. */
  boolean chargeHashes(int count) {
    return hashes.addAndGet(count) <= MAX_HASHES;
  }

  void forget(WriteLog log) {
    logs.remove(log);
  }

  /** A negative number, which no tenure has and no other arrival has had. */
  long newLabel(Arrival arrival) {
    long label = lastLabel.decrementAndGet();
    arrivals.put(label, arrival);
    return label;
  }

  @Nullable Arrival arrivalLabelled(long label) {
    return label < 0 ? arrivals.get(label) : null;
  }

  void forget(long label) {
    arrivals.remove(label);
  }
}
