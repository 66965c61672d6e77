package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks storage for the versions of many keys at a time. Keys gather while batches are out, so the
 * number of messages does not grow with the load. On the shard's loop.
 *
 * <p>A batch is as slow as its slowest group. One that stalls is given up, so that its keys can go
 * one by one, and a group without a leader holds up only its own. That costs storage a value for
 * each version, which would keep slow storage slow. So a batch has stalled only once it has taken
 * much longer than the last, and a late answer still counts.
 */
final class VersionChecks {
  private static final long MIN_PATIENCE_NANOS = 100_000_000;
  private static final long MAX_PATIENCE_NANOS = 500_000_000;

  /** An answer that is older says nothing of storage's pace. */
  private static final long MEMORY_NANOS = 1_000_000_000;

  private static final int KEYS_PER_BATCH = 512;
  private static final int MIN_KEYS_PER_TURN = 64;
  private static final long NANOS_PER_FURTHER_KEY = 100_000;
  private static final int MAX_QUEUED = 4 * KEYS_PER_BATCH;

  /** The question about one key. */
  interface Check {
    Key key();

    /** Called just before it is sent. */
    void sending();

    /** Takes storage's answer, or null if that is not to be had soon. */
    void checked(@Nullable Stamp stamp);

    /** Takes storage's answer after all, once {@link #checked} has been given null. */
    default void checkedLate(Stamp stamp) {}
  }

  private final Loop loop;
  private final Store store;
  private final Counters counters;
  private final int maxBatches;
  private final long gapNanos;
  private final Queue<Check> queue = new ArrayDeque<>();

  /** Those that are out, and one that is about to be sent. */
  private int batches;

  private boolean sendDue;
  private long nextSendNanos;
  private long answeredNanos;
  private long latencyNanos;

  /**
   * @param gapNanos the least time from one batch to the next, unless that is full
   */
  VersionChecks(Loop loop, Store store, Counters counters, int maxBatches, long gapNanos) {
    this.maxBatches = maxBatches;
    this.gapNanos = gapNanos;
    this.loop = loop;
    this.store = store;
    this.counters = counters;
    this.nextSendNanos = loop.clock().nanos();
  }

  /** Never answers inside this call. */
  void ask(Check check) {
    if (queue.size() < MAX_QUEUED) {
      queue.add(check);
      sendSoon();
    } else {
      loop.execute(() -> check.checked(null));
    }
  }

  private void sendSoon() {
    if (!sendDue && batches < maxBatches && !queue.isEmpty()) {
      sendDue = true;
      batches++;
      long waitNanos = queue.size() >= KEYS_PER_BATCH ? 0 : nextSendNanos - loop.clock().nanos();
      loop.schedule(Math.max(0, waitNanos), this::send);
    }
  }

  private void send() {
    sendDue = false;
    long sentNanos = loop.clock().nanos();
    nextSendNanos = sentNanos + gapNanos;
    List<Check> batch = new ArrayList<>();
    while (batch.size() < KEYS_PER_BATCH && !queue.isEmpty()) {
      batch.add(queue.remove());
    }
    batch.forEach(Check::sending);
    counters.add(Count.STORAGE_READS, batch.size());
    CompletableFuture<@Nullable List<Stamp>> first = new CompletableFuture<>();
    Timer stall = loop.schedule(patienceNanos(sentNanos), () -> first.complete(null));
    List<Key> keys = batch.stream().map(Check::key).toList();
    Futures.whenDone(
        store.stampsByLease(keys),
        loop,
        (stamps, _) -> {
          stall.cancel();
          if (stamps != null) {
            answeredNanos = loop.clock().nanos();
            latencyNanos = answeredNanos - sentNanos;
          }
          if (!first.complete(stamps) && stamps != null) {
            loop.execute(() -> reportLate(batch, stamps));
          }
        });
    Futures.whenDone(first, loop, (stamps, _) -> report(batch, stamps, 0, loop.clock().nanos()));
    sendSoon();
  }

  private long patienceNanos(long nowNanos) {
    long usualNanos = nowNanos - answeredNanos < MEMORY_NANOS ? latencyNanos : 0;
    return Math.min(MAX_PATIENCE_NANOS, MIN_PATIENCE_NANOS + 3 * usualNanos);
  }

  private static void reportLate(List<Check> batch, List<Stamp> stamps) {
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).checkedLate(stamps.get(i));
    }
  }

  /**
   * Some keys at a time, and the next by a timer, so that the loop sees to its hits in between. The
   * longer those took, the more keys follow, or an overloaded loop would starve them.
   */
  private void report(
      List<Check> batch, @Nullable List<Stamp> stamps, int from, long lastTurnNanos) {
    long nowNanos = loop.clock().nanos();
    long keys = MIN_KEYS_PER_TURN + (nowNanos - lastTurnNanos) / NANOS_PER_FURTHER_KEY;
    int to = (int) Math.min(batch.size(), from + keys);
    for (int i = from; i < to; i++) {
      batch.get(i).checked(stamps == null ? null : stamps.get(i));
    }
    if (to < batch.size()) {
      loop.schedule(1, () -> report(batch, stamps, to, nowNanos));
    } else {
      batches--;
      sendSoon();
    }
  }
}
