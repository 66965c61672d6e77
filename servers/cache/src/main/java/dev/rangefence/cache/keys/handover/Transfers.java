package dev.rangefence.cache.keys.handover;

import dev.rangefence.cache.memory.BySlice;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the shards need to know of the copies that are under way, to or from here. Any thread. */
public final class Transfers {
  /** About 12 MB of heap. A log that would pass it is closed, and its copy checked by storage. */
  private static final int MAX_HASHES = 1 << 18;

  private final BySlice<WriteLog> logs = new BySlice<>();
  private final AtomicInteger hashes = new AtomicInteger();
  private final BySlice<Arrival> arrivals = new BySlice<>();
  private final Map<Long, Arrival> byLabel = new ConcurrentHashMap<>();
  private final AtomicLong lastLabel = new AtomicLong();

  /** The caller must close the log. */
  public WriteLog logWrites(Interval interval) {
    WriteLog log = new WriteLog(this, interval);
    logs.add(interval, log);
    return log;
  }

  /** Call it before a write to {@code key} is sent. */
  public void willWrite(Key key) {
    for (WriteLog log : logs.near(key.position())) {
      log.willWrite(key);
    }
  }

  /** Returns whether the logs are still within their bound. */
  boolean chargeHashes(int count) {
    return hashes.addAndGet(count) <= MAX_HASHES;
  }

  void forget(Interval interval, WriteLog log) {
    logs.remove(interval, log);
  }

  /** A negative number, which no tenure has and no other arrival has had. */
  long newLabel(Arrival arrival) {
    long label = lastLabel.decrementAndGet();
    byLabel.put(label, arrival);
    return label;
  }

  @Nullable Arrival arrivalLabelled(long label) {
    return label < 0 ? byLabel.get(label) : null;
  }

  /** The caller must close it. See {@link Arrival} for when to call this. */
  public Arrival expect(Interval interval) {
    Arrival arrival = new Arrival(this, interval);
    arrivals.add(interval, arrival);
    return arrival;
  }

  /** The latest one, if there are several. */
  public @Nullable Arrival arrivalAt(long position) {
    Arrival latest = null;
    for (Arrival arrival : arrivals.near(position)) {
      latest = arrival.interval().contains(position) ? arrival : latest;
    }
    return latest;
  }

  void forget(Arrival arrival, Collection<Long> labels) {
    arrivals.remove(arrival.interval(), arrival);
    labels.forEach(byLabel::remove);
  }
}
