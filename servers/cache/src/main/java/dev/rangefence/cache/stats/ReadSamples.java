package dev.rangefence.cache.stats;

import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.CacheStats.HotKey;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/** A random sample of the keys that are read, for the sharder and for operators. Any thread. */
public final class ReadSamples {
  private static final int HOT_KEYS = 10;

  /**
   * Among evenly read keys some are always sampled once or twice, which says nothing about them.
   */
  private static final int MIN_SAMPLES = 8;

  private static final long MIN_SPAN_NANOS = Duration.ofMillis(1).toNanos();

  private record Sample(Key key, int weight) {}

  private final Ownership ownership;
  private final Clock clock;
  private final Recent<Sample> recent = new Recent<>();

  public ReadSamples(Ownership ownership, Clock clock) {
    this.ownership = ownership;
    this.clock = clock;
  }

  /** Takes a read that was picked with a chance of one in {@code weight}. */
  public void record(Key key, int weight) {
    ownership.recordLoad(key.position(), weight);
    recent.add(new Sample(key, weight), clock.nanos());
  }

  /** The keys that were sampled most, hottest first. */
  public List<HotKey> hottest() {
    long nowNanos = clock.nanos();
    long spanNanos = MIN_SPAN_NANOS;
    Map<Key, LongSummaryStatistics> reads = new TreeMap<>();
    for (Recent.Item<Sample> item : recent.asOf(nowNanos)) {
      reads
          .computeIfAbsent(item.value().key(), _ -> new LongSummaryStatistics())
          .accept(item.value().weight());
      spanNanos = Math.max(spanNanos, nowNanos - item.atNanos());
    }
    double seconds = spanNanos / 1e9;
    return reads.entrySet().stream()
        .filter(each -> each.getValue().getCount() >= MIN_SAMPLES)
        .map(each -> new HotKey(each.getKey(), Math.round(each.getValue().getSum() / seconds)))
        .sorted(Comparator.comparingLong(HotKey::readsPerSecond).reversed())
        .limit(HOT_KEYS)
        .toList();
  }
}
