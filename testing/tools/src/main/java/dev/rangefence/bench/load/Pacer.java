package dev.rangefence.bench.load;

import dev.rangefence.bench.check.FreshnessCheck;
import dev.rangefence.bench.workload.Operation;
import dev.rangefence.bench.workload.Operation.Change;
import dev.rangefence.bench.workload.Operation.Read;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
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
  private final long stepNanos;
  private final Tally tally = new Tally();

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
      int maxBatch) {
    this.maxBatch = maxBatch;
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
      if (openLoop && next instanceof Read && now - nextDueNanos > LATE_NANOS) {
        countLateStart();
      }
      send(next, openLoop ? nextDueNanos : now);
      advance();
    }
    loadClient.flush();
    return next == null ? 0 : Math.max(0, nextDueNanos - System.nanoTime());
  }

  private void countLateStart() {
    synchronized (tally) {
      tally.add(Count.LATE_STARTS, 1);
    }
  }

  // The counters are volatile for the generator to read; only the pacer's thread writes them.
  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void send(Operation operation, long dueNanos) {
    switch (operation) {
      case Read read -> {
        boolean watch = watched.test(read);
        if (watch) {
          sentWatched++;
        }
        sentQueries++;
        loadClient.read(new Query(this, check, read.keys(), dueNanos, watch));
      }
      case Change change -> {
        sentWrites++;
        loadClient.write(new Write(this, check, change, dueNanos));
      }
      case Operation.Changes batch -> {
        sentWrites += batch.changes().size();
        loadClient.writeTogether(
            batch.changes().stream()
                .map(change -> new Write(this, check, change, dueNanos))
                .toList());
      }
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
