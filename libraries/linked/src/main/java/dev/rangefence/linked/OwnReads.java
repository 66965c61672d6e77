package dev.rangefence.linked;

import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.core.internal.LoopFuture;
import dev.rangefence.core.internal.StackRoom;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Stored;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Asks this process's own server, with no socket between, for keys that are no hits: most are being
 * written (C5), and the rest are misses. It makes one short attempt. Whatever is declined or slow
 * is left to the client, which has the retries, the deputies and the timeouts.
 */
final class OwnReads {
  /** A read gets between one and two of these. The client would then ask a deputy. */
  static final Duration PATIENCE = Duration.ofMillis(20);

  private static final int MAX_OPEN = 1 << 14;

  /** Unlike the JDK's own timer, it gets a new thread if a full heap has ended the last. */
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("rangefence-timer").factory());

  static {
    TIMER.setKeepAliveTime(1, TimeUnit.SECONDS);
    TIMER.allowCoreThreadTimeOut(true);
  }

  /**
   * Each answer was storage's latest from {@code sinceNanos} until some moment after it was asked
   * for (S1).
   */
  record Answers(List<Versioned> values, long sinceNanos) {}

  private final Loop loop;
  private final AtomicLong lastNumber = new AtomicLong();

  /** By number, so that a simulation sweeps them in the same order at each replay. */
  private final Map<Long, Read> open = new ConcurrentHashMap<>();

  private final AtomicBoolean sweeping = new AtomicBoolean();
  private volatile boolean closed;

  /**
   * Takes the client's loop, since what an application does with answers must not stall a server.
   */
  OwnReads(Loop loop) {
    this.loop = loop;
  }

  /** The future never fails. It gives null if the client must read these keys instead. */
  CompletableFuture<@Nullable Answers> read(Shards shards, Ownership ownership, List<Key> keys) {
    StackRoom.require();
    Read read = new Read(shards, keys.size());
    open.put(read.number, read);
    if (closed || open.size() > MAX_OPEN || shards.mayBeOverloaded()) {
      read.end(null);
    } else {
      for (int index = 0; index < keys.size(); index++) {
        shards.read(
            keys.get(index),
            read.readerOf(index, ownership.lastVersion(keys.get(index).position())));
      }
      sweepSoon();
    }
    return read.future;
  }

  /** As {@link #read}, but for a caller on another thread it ends though the loop is held up. */
  CompletableFuture<@Nullable Answers> readInTime(
      Shards shards, Ownership ownership, List<Key> keys) {
    CompletableFuture<@Nullable Answers> answers = read(shards, ownership, keys);
    if (!loop.inLoop() && loop.runsByItself()) {
      Future<?> limit =
          TIMER.schedule(
              () -> answers.complete(null), 5 * PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
      Future<?> _ = answers.whenComplete((_, _) -> limit.cancel(false));
    }
    return answers;
  }

  /** As {@link #read}. It times its own wait, since a callback may hold up the client's loop. */
  @Nullable Answers await(Shards shards, Ownership ownership, List<Key> keys) {
    try {
      return read(shards, ownership, keys).get(2 * PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt(); // The client then fails the read, in its own words.
      return null;
    } catch (ExecutionException | TimeoutException e) {
      return null;
    }
  }

  private void sweepSoon() {
    if (!sweeping.get() && sweeping.compareAndSet(false, true)) {
      try {
        loop.execute(() -> loop.schedule(PATIENCE, this::sweep));
      } catch (OutOfMemoryError | StackOverflowError full) {
        sweeping.set(false);
        throw full;
      }
    }
  }

  private void sweep() {
    sweeping.set(false);
    long nowNanos = loop.clock().nanos();
    for (Read read : open.values()) {
      if (nowNanos - read.askedNanos >= PATIENCE.toNanos()) {
        read.end(null);
      }
    }
    if (!open.isEmpty()) {
      sweepSoon();
    }
  }

  /** Call it before the loop ends, which would leave the open reads waiting. */
  void close() {
    closed = true;
    open.values().forEach(read -> read.end(null));
  }

  /** Its keys may be answered on several of the server's threads. */
  private final class Read {
    private final CompletableFuture<@Nullable Answers> future =
        new LoopFuture<@Nullable Answers>().completedBy(loop);
    private final long number = lastNumber.incrementAndGet();
    private final long askedNanos = loop.clock().nanos();
    private final Shards shards;
    private final Versioned[] values;
    private int answered;
    private long latestSinceNanos;
    private long heldBytes;
    private boolean ended;

    Read(Shards shards, int size) {
      this.shards = shards;
      this.values = new Versioned[size];
    }

    Reader readerOf(int index, long bound) {
      return new Reader() {
        @Override
        public void found(Stored stored, long sinceNanos) {
          take(index, stored, sinceNanos, bound);
        }

        @Override
        public void declined(Decline why) {
          loop.execute(() -> end(null));
        }
      };
    }

    private synchronized void take(int index, Stored stored, long sinceNanos, long bound) {
      if (ended || !shards.lateValues().tryTake(stored.valueBytes())) {
        loop.execute(() -> end(null));
        return;
      }
      heldBytes += stored.valueBytes();
      values[index] =
          stored.value() == null
              ? new Versioned(Bytes.EMPTY, Absence.of(stored.version(), bound))
              : new Versioned(stored.value(), stored.version());
      if (answered++ == 0 || sinceNanos - latestSinceNanos > 0) {
        latestSinceNanos = sinceNanos;
      }
      if (answered == values.length) {
        Answers all = new Answers(List.of(values), latestSinceNanos);
        loop.execute(() -> end(all));
      }
    }

    void end(@Nullable Answers answers) {
      synchronized (this) {
        ended = true;
        shards.lateValues().release(heldBytes);
        heldBytes = 0;
      }
      open.remove(number);
      future.complete(answers);
    }
  }
}
