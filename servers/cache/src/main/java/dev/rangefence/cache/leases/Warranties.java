package dev.rangefence.cache.leases;

import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.AskTable;
import dev.rangefence.protocol.WarrantyField;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The times before which keys will not change (S8). A warranty is a read lease that is too short to
 * be worth recalling, so no holder is listed, and writes simply outwait it. Any thread.
 *
 * <p>Keys share slots by their hash. A slot has a time and a count of writes, which change in one
 * step. Readers can move the time only while the count is zero. So every write waits for each time
 * that a reader was given before the write ended, and for one term at most.
 */
public final class Warranties {
  /** An array of over 256 KiB would take up a whole page of ZGC, of up to 32 MiB. */
  private static final int SLOTS = 1 << 14;

  /** The rest of a slot is its time, which lasts for 36 years. */
  private static final int WRITES_BITS = 21;

  private static final long WRITES = (1L << WRITES_BITS) - 1;

  /** Times count in ticks of 131 µs since the server started. */
  private static final int TICK_SHIFT = 17;

  /** Each request adds so much to the demand, which falls as time passes. */
  private static final long NANOS_PER_REQUEST = 1_000_000;

  private static final long ENOUGH_DEMAND_NANOS = 32 * NANOS_PER_REQUEST;
  private static final long MAX_DEMAND_NANOS = 256 * NANOS_PER_REQUEST;

  private final AtomicLongArray slots = new AtomicLongArray(SLOTS);
  private final AtomicLong latestTick = new AtomicLong();
  static final boolean NO = System.getenv("TRIAL_NO_WARRANTY") != null;
  private final Loop loop;
  private final long originNanos;

  /** A lost update only blurs an estimate. */
  private volatile long demandUntilNanos;

  Warranties(Loop loop) {
    this.loop = loop;
    this.originNanos = loop.clock().nanos();
    this.demandUntilNanos = originNanos;
  }

  /**
   * Counts a snapshot's request for warranties, and says whether over 1,000 come each second. The
   * further rounds of fewer do not burden a server, so no write should wait to spare them.
   */
  public boolean countDemand(long nowNanos) {
    long demandNanos = Math.max(0, demandUntilNanos - nowNanos) + NANOS_PER_REQUEST;
    demandUntilNanos = nowNanos + Math.min(demandNanos, MAX_DEMAND_NANOS);
    return !NO && demandNanos > ENOUGH_DEMAND_NANOS;
  }

  /**
   * Gives for each key a time before which no further write of it is sent. The caller looks the
   * keys up only afterwards, and checks that their ranges are not about to move.
   */
  public long[] grant(AskTable keys, long nowNanos, long termNanos) {
    long endNanos = nowNanos + Math.min(termNanos, WarrantyField.MAX_NANOS);
    long endTick = (endNanos - originNanos) >> TICK_SHIFT;
    if (latestTick.get() < endTick) {
      latestTick.accumulateAndGet(endTick, Math::max);
    }
    long[] endsNanos = new long[keys.size()];
    for (int index = 0; index < endsNanos.length; index++) {
      long slot = slots.accumulateAndGet(slotOf(keys.hash(index)), endTick, Warranties::extend);
      endsNanos[index] = nanosAt(slot >>> WRITES_BITS);
    }
    return endsNanos;
  }

  private static long extend(long slot, long endTick) {
    return hasWrites(slot) ? slot : Math.max(slot, (endTick << WRITES_BITS) | (slot & WRITES));
  }

  private static boolean hasWrites(long slot) {
    return (slot & WRITES) != 0;
  }

  /** Keeps the key's warranty from growing until {@link #unblock}, and completes at its end. */
  CompletableFuture<Void> block(int keyHash) {
    return outwait(slots.incrementAndGet(slotOf(keyHash)) >>> WRITES_BITS);
  }

  void unblock(int keyHash) {
    slots.decrementAndGet(slotOf(keyHash));
  }

  /** Completes once all that were granted so far have ended. */
  CompletableFuture<Void> outwaitAll() {
    return outwait(latestTick.get());
  }

  private CompletableFuture<Void> outwait(long tick) {
    long leftNanos = nanosAt(tick) - loop.clock().nanos();
    CompletableFuture<Void> ended = new CompletableFuture<>();
    if (leftNanos <= 0) {
      ended.complete(null);
    } else {
      loop.run(() -> loop.schedule(leftNanos, () -> ended.complete(null)));
    }
    return ended;
  }

  private long nanosAt(long tick) {
    return originNanos + (tick << TICK_SHIFT);
  }

  private static int slotOf(int keyHash) {
    return keyHash & (SLOTS - 1);
  }
}
