package dev.rangefence.cache.stats;

import dev.rangefence.protocol.CacheStats.Count;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** A server's running totals, for any thread. The hit path adds once a query, not once a key. */
public final class Counters {
  private final LongAdder[] adders = new LongAdder[Count.values().length];

  public Counters() {
    Arrays.setAll(adders, _ -> new LongAdder());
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

  @SuppressWarnings("EnumOrdinal") // An EnumMap would be two more waits for memory.
  private LongAdder adder(Count count) {
    return adders[count.ordinal()];
  }
}
