package dev.rangefence.bench.load;

import dev.rangefence.bench.check.FreshnessCheck;
import dev.rangefence.bench.workload.Operation;
import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Read;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends one client's operations when they are due, whatever became of the earlier ones. Each is
 * timed from when it was due, so a client that falls behind pays for the wait.
 */
public final class Pacer {
  /** What {@link #turn} returns once nothing is left to send. */
  public static final long DONE = -1;

  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long LATE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long FULL_WINDOW_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** How often a client that is ready looks whether its step has been given a start. */
  static final long READY_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int OPEN_LOOP_WINDOW = 4096;

  private final LoadClient loadClient;
  private final FreshnessCheck check;
  private final Iterator<Operation> operations;
  private final Predicate<Read> watched;
  private final boolean openLoop;
  private final int maxBatch;
  private final int window;
  private final @Nullable LoadingWindow loading;
  private final long stepNanos;
  private final Tally tally = new Tally();
  private final Seconds.Batch bySecond;
  private final AtomicInteger arrivedCallers = new AtomicInteger();

  private @Nullable Operation next;
  private volatile boolean ready;
  private volatile boolean started;
  private long endNanos;
  private volatile long nextDueNanos;
  private volatile long sentQueries;
  private volatile long sentWrites;
  private volatile long sentWatched;
  private volatile boolean stopped;
  private volatile boolean done;
  private volatile @Nullable String firstProblem;

  Pacer(
      LoadClient loadClient,
      FreshnessCheck check,
      Iterator<Operation> operations,
      Predicate<Read> watched,
      Step step,
      int maxBatch,
      @Nullable LoadingWindow loading,
      Seconds seconds) {
    bySecond = seconds.new Batch();
    this.maxBatch = maxBatch;
    this.loading = loading;
    this.loadClient = loadClient;
    this.check = check;
    this.operations = operations;
    this.watched = watched;
    openLoop = step.openLoop();
    int floodDepth = step.floodDepth() > 0 ? step.floodDepth() : 2 * maxBatch;
    window = openLoop ? OPEN_LOOP_WINDOW : floodDepth;
    stepNanos = (long) (step.seconds() * 1e9);
  }

  /** Whether its thread is running. Hundreds of threads take seconds to start on two cores. */
  boolean ready() {
    return ready;
  }

  void start(long startNanos) {
    endNanos = startNanos + stepNanos;
    nextDueNanos = startNanos;
    advance();
    started = true;
  }

  /**
   * Sends a batch of what is due. Returns the nanoseconds until the next turn, or {@link #DONE}.
   */
  public long turn() {
    if (!started) {
      ready = true;
      return READY_PAUSE_NANOS;
    } else if (next == null || stopped) {
      done = true;
      return DONE;
    }
    long room = Math.min(maxBatch, window - unsettled());
    if (room <= 0) {
      return FULL_WINDOW_NANOS;
    }
    long now = System.nanoTime();
    for (; room > 0 && next != null && nextDueNanos - now <= 0; room--) {
      if (!mayOpen()) {
        loadClient.flush();
        return FULL_WINDOW_NANOS;
      }
      count(next);
      send(next, nextDueNanos, now);
      advance();
    }
    loadClient.flush();
    return next == null ? 0 : Math.max(0, nextDueNanos - System.nanoTime());
  }

  /**
   * In place of {@link #turn}, for one of {@code callers} threads that each wait for their answers.
   * A free one takes the next operation and sleeps until it is due. So an operation waits only when
   * all are busy, and no thread has to wake another to hand it over.
   */
  void serve(int callers) {
    if (arrivedCallers.incrementAndGet() == callers) {
      ready = true;
    }
    while (!started) {
      LockSupport.parkNanos(READY_PAUSE_NANOS);
    }
    while (!done) {
      Due due = take();
      if (due == null) {
        LockSupport.parkNanos(callers * FULL_WINDOW_NANOS);
        continue;
      }
      long now = System.nanoTime();
      for (; due.nanos - now > 0; now = System.nanoTime()) {
        LockSupport.parkNanos(due.nanos - now);
      }
      send(due.operation, due.nanos, now);
      loadClient.flush();
    }
  }

  private boolean mayOpen() {
    return loading == null || loading.tryOpen(unsettled());
  }

  void settleWrite(long nanos) {
    if (loading != null) {
      loading.settle(nanos);
    }
    synchronized (tally) {
      record(tally.writes, nanos);
    }
  }

  private record Due(Operation operation, long nanos) {}

  private synchronized @Nullable Due take() {
    if (next == null || stopped) {
      done = true;
      return null;
    } else if (unsettled() >= window || !mayOpen()) {
      return null;
    }
    Due due = new Due(next, nextDueNanos);
    count(next);
    advance();
    return due;
  }

  // The counters are volatile for the generator to read; one thread at a time writes them.
  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void count(Operation operation) {
    switch (operation) {
      case Read read -> {
        if (watched.test(read)) {
          sentWatched++;
        }
        sentQueries++;
      }
      case Change _ -> sentWrites++;
      case Operation.Changes batch -> sentWrites += batch.changes().size();
    }
  }

  private void send(Operation operation, long dueNanos, long nowNanos) {
    long fromNanos = openLoop ? dueNanos : nowNanos;
    switch (operation) {
      case Read read -> {
        if (nowNanos - fromNanos > LATE_NANOS) {
          countLateStart();
        }
        loadClient.read(new Query(this, check, read.keys(), fromNanos, watched.test(read)));
      }
      case Change change -> loadClient.write(new Write(this, check, change, fromNanos));
      case Operation.Changes batch ->
          loadClient.writeTogether(
              batch.changes().stream()
                  .map(change -> new Write(this, check, change, fromNanos))
                  .toList());
    }
  }

  private void countLateStart() {
    synchronized (tally) {
      tally.add(Count.LATE_STARTS, 1);
    }
  }

  private void advance() {
    Operation operation = operations.hasNext() ? operations.next() : null;
    long dueNanos = operation == null ? endNanos : nextDueNanos + operation.gapNanos();
    next = dueNanos - endNanos < 0 ? operation : null;
    nextDueNanos = dueNanos;
  }

  static void record(Latencies latencies, long nanos) {
    if (nanos > TIMEOUT_NANOS) {
      latencies.fail(1);
    } else {
      latencies.record(nanos);
    }
  }

  /** The caller holds the tally's lock. */
  void recordQuery(long dueNanos, long nanos) {
    record(tally.queries, nanos);
    bySecond.add(dueNanos - (endNanos - stepNanos), nanos);
  }

  Tally tally() {
    return tally;
  }

  void explain(String problem) {
    if (firstProblem == null) {
      firstProblem = problem;
    }
  }

  @Nullable String firstProblem() {
    return firstProblem;
  }

  void stop() {
    stopped = true;
  }

  boolean finished() {
    return done && unsettled() == 0;
  }

  /** How much of an open loop's schedule has not been sent. */
  long unsentNanos() {
    return openLoop ? Math.max(0, endNanos - nextDueNanos) : 0;
  }

  private long unsettled() {
    synchronized (tally) {
      return sentQueries + sentWrites - settled(tally.queries) - settled(tally.writes);
    }
  }

  /** Adds what is known so far; and, if asked to, what is still unanswered, as timeouts. */
  void addTo(Tally total, boolean timeOut) {
    synchronized (tally) {
      total.add(tally);
      if (timeOut) {
        bySecond.flush();
        total.queries.fail(sentQueries - settled(tally.queries));
        total.writes.fail(sentWrites - settled(tally.writes));
        total.watched.fail(sentWatched - settled(tally.watched));
      }
    }
  }

  private static long settled(Latencies latencies) {
    return latencies.answered() + latencies.failed();
  }
}
