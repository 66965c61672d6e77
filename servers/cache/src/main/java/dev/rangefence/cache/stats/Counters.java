package dev.rangefence.cache.stats;

import static java.util.Objects.requireNonNull;

import dev.rangefence.protocol.CacheStats.Count;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** A server's running totals, for any thread. The hit path adds once a query, not once a key. */
public final class Counters {
  private final Map<Count, LongAdder> adders = new EnumMap<>(Count.class);

  public Counters() {
    for (Count count : Count.values()) {
      adders.put(count, new LongAdder());
    }
  }

  public void add(Count count) {
    add(count, 1);
  }

  public void add(Count count, long amount) {
    if (amount != 0) {
      adder(count).add(amount);
    }
  }

  public long sum(Count count) {
    return adder(count).sum();
  }

  private LongAdder adder(Count count) {
    return requireNonNull(adders.get(count));
  }
}
