package dev.rangefence.cache.keys;

import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.store.Stored;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends reads to storage, a fixed number at a time, and sheds those that have waited too long for
 * their turn. The slower storage gets, the less it is sent, and a backlog is gone within one wait
 * of its cause. One loop only.
 */
final class ReadBudget {
  private static final int MAX_QUEUED = 8192;
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(250).toNanos();

  /** A read gives up its place after this, so that one dead group cannot hold up all the others. */
  static final long STALLED_NANOS = Duration.ofMillis(100).toNanos();

  /** A read that has not been answered yet. */
  interface Read {
    void found(Stored stored);

    void declined(Decline why);

    /** For how much longer somebody waits for it. */
    long nanosLeft(long nowNanos);

    /** Called just before the read is sent. */
    default void sending() {}

    /** False once it has been answered in another way. It is then dropped if it is still queued. */
    default boolean isWanted() {
      return true;
    }
  }

  private record Queued(Key key, Read read, long sinceNanos) {}

  private final Loop loop;
  private final BiFunction<Key, Long, CompletableFuture<Stored>> storage;
  private final MissGate gate;
  private final Counters counters;
  private final LongConsumer onStorageFailure;
  private final Queue<Queued> queue = new ArrayDeque<>();
  private int freePlaces;

  ReadBudget(
      Loop loop,
      BiFunction<Key, Long, CompletableFuture<Stored>> storage,
      int places,
      MissGate gate,
      Counters counters,
      LongConsumer onStorageFailure) {
    this.loop = loop;
    this.storage = storage;
    this.freePlaces = places;
    this.gate = gate;
    this.counters = counters;
    this.onStorageFailure = onStorageFailure;
  }

  /** Never answers inside this call. */
  void read(Key key, Read read) {
    if (freePlaces > 0 && queue.isEmpty()) {
      new Sent(key, read).send();
      return;
    }
    long nowNanos = loop.clock().nanos();
    long headNanos = queue.isEmpty() ? 0 : nowNanos - queue.element().sinceNanos();
    if (queue.size() < MAX_QUEUED && gate.mayQueue(headNanos, nowNanos)) {
      queue.add(new Queued(key, read, nowNanos));
    } else {
      loop.execute(() -> read.declined(Decline.OVERLOADED));
    }
  }

  private void sendQueued() {
    while (freePlaces > 0 && !queue.isEmpty()) {
      Queued next = queue.remove();
      if (!next.read().isWanted()) {
        continue;
      }
      if (loop.clock().nanos() - next.sinceNanos() > MAX_WAIT_NANOS) {
        next.read().declined(Decline.OVERLOADED);
      } else {
        new Sent(next.key(), next.read()).send();
      }
    }
  }

  private final class Sent {
    private final Key key;
    private final Read read;
    private Timer stall = Timer.NONE;
    private boolean holdsPlace = true;

    Sent(Key key, Read read) {
      this.key = key;
      this.read = read;
    }

    void send() {
      freePlaces--;
      counters.add(Count.STORAGE_READS);
      stall = loop.schedule(STALLED_NANOS, this::leavePlace);
      read.sending();
      Futures.whenDone(storage.apply(key, read.nanosLeft(loop.clock().nanos())), loop, this::finish);
    }

    private void finish(@Nullable Stored stored, @Nullable Throwable failure) {
      stall.cancel();
      leavePlace();
      if (stored != null) {
        read.found(stored);
        return;
      }
      Decline why = Decline.after(failure);
      if (!why.isOverload()) {
        onStorageFailure.accept(key.position());
      }
      read.declined(why);
    }

    private void leavePlace() {
      if (holdsPlace) {
        holdsPlace = false;
        freePlaces++;
        sendQueued();
      }
    }
  }
}
