package dev.rangefence.client;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Loads many keys as fast as the cluster takes them, from one thread, which it blocks meanwhile.
 *
 * <pre>{@code
 * try (BulkWriter writer = BulkWriter.of(client)) {
 *   rows.forEach(row -> writer.put(row.key(), row.value()));
 * }
 * }</pre>
 *
 * <p>It keeps fewer writes open while they take 100 ms longer than its fastest did, so loaders
 * share a cluster with each other and with its users. At most one is open for each key, so a key's
 * last value wins. A refused write is tried again, for the length of the client's write timeout.
 *
 * <p>An interrupt stops it at the next {@code put}, but cuts no wait for an open write short.
 */
public final class BulkWriter implements AutoCloseable {
  private static final int FIRST_WRITES = 2;
  private static final int MAX_WRITES = 4096;
  private static final int MAX_BYTES = 8 << 20;
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A write has failed. All that were given before it are in, and some after it may be. None is
   * still open.
   */
  public static final class Stopped extends RuntimeException {
    private Stopped(Key key, WriteException cause) {
      super(key + ": " + cause.getMessage(), cause);
    }
  }

  private final RangefenceClient client;
  private final Predicate<Condition> repeatsUnknown;
  private final Map<Key, Write> open = new LinkedHashMap<>();
  private int maxWrites = FIRST_WRITES;
  private long openBytes;
  private long fastestNanos = Long.MAX_VALUE;

  private BulkWriter(RangefenceClient client, Predicate<Condition> repeatsUnknown) {
    client.requireMayBlock();
    this.client = client;
    this.repeatsUnknown = repeatsUnknown;
  }

  /** Stops at an unknown outcome, since a repeat could undo somebody else's write. */
  public static BulkWriter of(RangefenceClient client) {
    return new BulkWriter(client, condition -> false);
  }

  /**
   * Also repeats a write of unknown outcome if it names a version, and so can undo nobody's. Such a
   * write stays unknown unless a repeat commits.
   */
  public static BulkWriter ofDistinctKeys(RangefenceClient client) {
    return new BulkWriter(client, Condition.IfVersion.class::isInstance);
  }

  /**
   * For {@code restore} and {@code import} alone. It repeats an unknown write of an absent key,
   * since servers take a loader's writes only while nobody can delete one.
   */
  public static BulkWriter ofLoader(RangefenceClient loader) {
    return new BulkWriter(loader, Condition.IfAbsent.class::isInstance);
  }

  /**
   * Waits for room, and starts to set a value.
   *
   * @throws Stopped if an earlier write has failed
   */
  public void put(Key key, Bytes value) {
    put(key, value, Condition.always(), outcome -> {});
  }

  /**
   * As {@link #put(Key, Bytes)}. A conflict is no failure. {@code onEnd} hears the outcome, in the
   * order of the writes, during a later call of this writer.
   */
  public void put(Key key, Bytes value, Condition condition, Consumer<WriteOutcome> onEnd) {
    while (open.containsKey(key) || open.size() >= maxWrites || openBytes >= MAX_BYTES) {
      finishOldest();
    }
    if (Thread.currentThread().isInterrupted()) {
      close();
      throw new Stopped(
          key, new RefusedException(Reason.INTERRUPTED, "the thread was interrupted"));
    }
    openBytes += value.length();
    open.put(key, new Write(key, value, condition, onEnd));
  }

  /**
   * Waits for the open writes. The client stays open.
   *
   * @throws Stopped if one of them has failed
   */
  @Override
  public void close() {
    while (!open.isEmpty()) {
      finishOldest();
    }
  }

  private void finishOldest() {
    Write write = open.values().iterator().next();
    open.remove(write.key);
    openBytes -= write.value.length();
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(client.writeTimeout());
    WriteOutcome outcome = write.first.join();
    fastestNanos = Math.min(fastestNanos, write.tookNanos);
    boolean quick = write.tookNanos - fastestNanos < Math.min(QUEUE_NANOS, timeoutNanos / 8);
    maxWrites = quick ? Math.min(MAX_WRITES, maxWrites + 1) : Math.max(1, maxWrites - 1);
    WriteOutcome doubt = null;
    Blocking.Stopwatch repeating = new Blocking.Stopwatch();
    while (mayRepeat(write, outcome)
        && repeating.nanos() < timeoutNanos
        && !Thread.currentThread().isInterrupted()) {
      doubt = outcome instanceof WriteOutcome.Unknown ? outcome : doubt;
      LockSupport.parkNanos(PAUSE_NANOS);
      outcome = write.attempt().join();
    }
    // A refusal or a conflict says nothing of an earlier attempt, which may be its very cause.
    WriteOutcome overall =
        doubt == null || outcome instanceof WriteOutcome.Committed ? outcome : doubt;
    try {
      write.onEnd.accept(overall);
      if (!(outcome instanceof WriteOutcome.Conflict)) {
        overall.orThrow();
      }
    } catch (WriteException e) {
      awaitOpenWrites();
      throw new Stopped(write.key, e);
    } catch (Throwable fromCallback) {
      awaitOpenWrites();
      throw fromCallback;
    }
  }

  /** Otherwise those that are still unsent would be written after the caller has moved on. */
  private void awaitOpenWrites() {
    open.values().forEach(later -> later.first.join());
    open.clear();
    openBytes = 0;
  }

  private boolean mayRepeat(Write write, WriteOutcome outcome) {
    return outcome instanceof WriteOutcome.Refused refused
        ? mayPass(refused.reason())
        : repeatsUnknown.test(write.condition)
            && outcome instanceof WriteOutcome.Unknown doubt
            && mayPass(doubt.reason());
  }

  private static boolean mayPass(Reason reason) {
    return reason == Reason.OVERLOADED || reason == Reason.UNAVAILABLE || reason == Reason.TIMEOUT;
  }

  private final class Write {
    final Key key;
    final Bytes value;
    final Condition condition;
    final Consumer<WriteOutcome> onEnd;
    final CompletableFuture<WriteOutcome> first;

    /** Published by the completion of {@link #first}. */
    long tookNanos;

    Write(Key key, Bytes value, Condition condition, Consumer<WriteOutcome> onEnd) {
      this.key = key;
      this.value = value;
      this.condition = condition;
      this.onEnd = onEnd;
      Blocking.Stopwatch watch = new Blocking.Stopwatch();
      first = attempt().whenComplete((outcome, never) -> tookNanos = watch.nanos());
    }

    CompletableFuture<WriteOutcome> attempt() {
      return client.write(key, value, condition);
    }
  }
}
