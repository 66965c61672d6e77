package dev.rangefence.cache.stats;

import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Clock;
import dev.rangefence.protocol.CacheStats.HotKey;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Reply.KeyRates;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Samples of the keys that are read and written, for the sharder and for operators. Any thread. */
public final class KeySamples {
  private static final int MOST_READ = 10;

  /**
   * Among evenly read keys some are always sampled once or twice, which says nothing about them.
   */
  private static final int MIN_SAMPLES = 8;

  private static final long MIN_SPAN_NANOS = Duration.ofMillis(1).toNanos();

  private record Sample(Key key, int weight) {}

  private record Tally(Map<Key, LongSummaryStatistics> weights, long spanNanos) {
    Stream<Key> frequentKeys() {
      return weights.entrySet().stream()
          .filter(each -> each.getValue().getCount() >= MIN_SAMPLES)
          .map(Map.Entry::getKey);
    }

    long perSecond(Key key) {
      LongSummaryStatistics ofKey = weights.get(key);
      return ofKey == null ? 0 : Math.round(ofKey.getSum() * 1e9 / spanNanos);
    }
  }

  private final Ownership ownership;
  private final Clock clock;
  private final Recent<Sample> served = new Recent<>();
  private final Recent<Sample> fromCopies = new Recent<>();
  private final Recent<Sample> written = new Recent<>();

  public KeySamples(Ownership ownership, Clock clock) {
    this.ownership = ownership;
    this.clock = clock;
  }

  /** Takes a read that was picked with a chance of one in {@code weight}. */
  public void record(Key key, int weight) {
    ownership.recordLoad(key.position(), weight);
    served.add(new Sample(key, weight), clock.nanos());
  }

  /** The same for a read that a client's copy answered, which is no load on this server. */
  public void recordCopyRead(Key key, int weight) {
    fromCopies.add(new Sample(key, Math.max(0, weight)), clock.nanos());
  }

  public void recordWrite(Key key) {
    written.add(new Sample(key, 1), clock.nanos());
  }

  /** Every key that stands out in some sample, in no order. */
  public Reply.HotKeys hotKeys() {
    Tally reads = tally(served);
    Tally copyReads = tally(fromCopies);
    Tally writes = tally(written);
    return new Reply.HotKeys(
        Stream.of(reads, copyReads, writes)
            .flatMap(Tally::frequentKeys)
            .distinct()
            .map(key ->
                new KeyRates(
                    key,
                    reads.perSecond(key) + copyReads.perSecond(key),
                    copyReads.perSecond(key),
                    writes.perSecond(key)))
            .toList());
  }

  /** The hottest first. */
  public List<HotKey> mostRead() {
    return hotKeys().keys().stream()
        .filter(rates -> rates.reads() > 0)
        .map(rates -> new HotKey(rates.key(), rates.reads()))
        .sorted(Comparator.comparingLong(HotKey::readsPerSecond).reversed())
        .limit(MOST_READ)
        .toList();
  }

  private Tally tally(Recent<Sample> recent) {
    long nowNanos = clock.nanos();
    long spanNanos = MIN_SPAN_NANOS;
    Map<Key, LongSummaryStatistics> weights = new TreeMap<>();
    for (Recent.Item<Sample> item : recent.asOf(nowNanos)) {
      weights
          .computeIfAbsent(item.value().key(), _ -> new LongSummaryStatistics())
          .accept(item.value().weight());
      spanNanos = Math.max(spanNanos, nowNanos - item.atNanos());
    }
    return new Tally(weights, spanNanos);
  }
}
