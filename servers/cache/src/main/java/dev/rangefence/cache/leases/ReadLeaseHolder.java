package dev.rangefence.cache.leases;

import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * The read leases of one link. On that link's loop only, but for {@link #recall}.
 *
 * <p>A key is held, then being recalled, then forgotten. All keys share one expiry, which each
 * reply moves forward and which is never before the client's own (R1). A recall completes when it
 * is acknowledged, or at the expiry as it stood when the recall was sent. Later extensions don't
 * count, because the client reads the recall before them (R2, R3). A closed link changes nothing:
 * the client may not know yet.
 */
public final class ReadLeaseHolder {
  public static final long TERM_NANOS = Duration.ofMillis(500).toNanos();

  /** The client is told of this much less, in case its clock runs slower than ours. */
  private static final int DRIFT_MARGIN_PERCENT = 10;

  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  /** A slow client goes without leases for this many times the delay that it caused. */
  private static final int PENALTY = 20;

  private static final Duration REVIEW_PAUSE = Duration.ofSeconds(1);
  private static final int HEAP_BYTES_PER_LEASE = 240;

  private record Recall(
      long number, List<Key> keys, long sentNanos, Timer expiry, CompletableFuture<Void> done) {}

  private final ReadLeases table;
  private final Link<CacheMessage> link;
  private final Loop loop;
  private final Counters counters;
  private final SequencedSet<Key> held = new LinkedHashSet<>();
  private final Map<Key, Long> latestRecall = new HashMap<>();
  private final Queue<Recall> recalls = new ArrayDeque<>();
  private long heldBytes;
  private long lastNumber;
  private long expiryNanos;
  private long barredUntilNanos;
  private boolean active;

  public ReadLeaseHolder(ReadLeases table, Link<CacheMessage> link, Counters counters) {
    this.table = table;
    this.link = link;
    this.loop = link.loop();
    this.counters = counters;
    this.expiryNanos = loop.clock().nanos();
    this.barredUntilNanos = expiryNanos;
  }

  /**
   * Lists this holder for {@code key}. If that succeeds, the caller checks that its value is still
   * current, and sends the grant in this same turn of the loop (R3).
   */
  public boolean register(Key key) {
    if (isBarred(loop.clock().nanos()) || !table.add(key, this)) {
      return false;
    }
    if (held.add(key)) {
      heldBytes += heapBytes(key);
    }
    if (!active) {
      active = true;
      table.countHolder(1);
      loop.schedule(REVIEW_PAUSE, this::review);
    }
    if (heldBytes > table.shareBytes()) {
      // In a later turn, so that no recall can overtake the grant that is being made.
      loop.execute(this::trim);
    }
    return true;
  }

  /** Moves the expiry forward for a reply that is about to be sent, and returns its lease time. */
  public long extend(long ownerNanosLeft) {
    if (!active || ownerNanosLeft <= 0) {
      return 0;
    }
    long nowNanos = loop.clock().nanos();
    if (isBarred(nowNanos)) {
      return 0;
    }
    expiryNanos = nowNanos + TERM_NANOS;
    return Math.min(TERM_NANOS, ownerNanosLeft) * (100 - DRIFT_MARGIN_PERCENT) / 100;
  }

  /** The client has dropped the keys of all recalls up to {@code number}, or its time is up. */
  public void completeRecalls(long number) {
    while (!recalls.isEmpty() && recalls.element().number() <= number) {
      Recall recall = recalls.remove();
      recall.expiry().cancel();
      long nowNanos = loop.clock().nanos();
      long delayNanos = nowNanos - recall.sentNanos();
      if (delayNanos >= SLOW_NANOS) {
        barredUntilNanos = nowNanos + PENALTY * Math.min(delayNanos, TERM_NANOS);
      }
      for (Key key : recall.keys()) {
        if (latestRecall.remove(key, recall.number()) && !held.contains(key)) {
          table.remove(key, this);
        }
      }
      recall.done().complete(null);
    }
  }

  /** The client has dropped all its leases for good, so nothing need wait for it. */
  public void endLeases() {
    expiryNanos = loop.clock().nanos();
    barredUntilNanos = expiryNanos + PENALTY * TERM_NANOS;
    completeRecalls(lastNumber);
  }

  /** From any thread. Completes once the client can no longer be using its copies of the keys. */
  CompletableFuture<Void> recall(List<Key> keys) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    loop.execute(() -> sendRecall(keys, done));
    return done;
  }

  private void sendRecall(List<Key> keys, CompletableFuture<Void> done) {
    for (int from = 0; from < keys.size(); from += Limits.MAX_KEYS_PER_READ) {
      int to = Math.min(keys.size(), from + Limits.MAX_KEYS_PER_READ);
      link.send(new Reply.Recall(++lastNumber, keys.subList(from, to)));
    }
    long number = lastNumber;
    for (Key key : keys) {
      latestRecall.put(key, number);
      if (held.remove(key)) {
        heldBytes -= heapBytes(key);
      }
    }
    counters.add(Count.LEASES_RECALLED, keys.size());
    long nowNanos = loop.clock().nanos();
    Timer expiry =
        loop.schedule(Math.max(0, expiryNanos - nowNanos), () -> completeRecalls(number));
    recalls.add(new Recall(number, keys, nowNanos, expiry, done));
  }

  /** Clients never give leases back, so this is what bounds the table. */
  private void review() {
    if (loop.clock().nanos() - expiryNanos >= 0) {
      recallOldest(heldBytes);
    } else {
      trim();
    }
    active = !held.isEmpty();
    if (active) {
      loop.schedule(REVIEW_PAUSE, this::review);
    } else {
      table.countHolder(-1);
    }
  }

  private void trim() {
    long shareBytes = table.shareBytes();
    if (heldBytes > shareBytes) {
      recallOldest(heldBytes - shareBytes + shareBytes / 64);
    }
  }

  private void recallOldest(long bytes) {
    List<Key> oldest = new ArrayList<>();
    long freedBytes = 0;
    while (freedBytes < bytes && !held.isEmpty()) {
      oldest.add(held.removeFirst());
      freedBytes += heapBytes(oldest.getLast());
    }
    heldBytes -= freedBytes;
    if (!oldest.isEmpty()) {
      sendRecall(oldest, new CompletableFuture<>());
    }
  }

  private boolean isBarred(long nowNanos) {
    return nowNanos - barredUntilNanos < 0;
  }

  private static int heapBytes(Key key) {
    return HEAP_BYTES_PER_LEASE + key.length();
  }
}
