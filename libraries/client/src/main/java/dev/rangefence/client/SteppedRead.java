package dev.rangefence.client;

import dev.rangefence.client.operations.Operation;
import dev.rangefence.client.reads.PauseRequests;
import dev.rangefence.client.reads.Reads;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a caller's function until one run has been shown a single instant (S6).
 *
 * <p>A later run first reads all the keys of the run before it together. If the function asks for
 * the same keys again, as it mostly does, nothing can then go wrong. If its keys depend on a value
 * that keeps changing, writes are paused from the third run on.
 */
final class SteppedRead<T extends @Nullable Object> {
  /** A step that is late knows why, so it fails first. */
  private static final long GRACE_NANOS = 500_000_000;

  private static final int FIRST_RUN_WITH_PAUSES = 3;

  private final RoutingClient client;
  private final Reads reads;
  private final long startNanos;
  private final long deadlineNanos;

  /** Ends the outcome if the stages that should do so never do, as after a full heap. */
  private final Operation<T> backstop;

  private final CompletableFuture<T> outcome;
  private final PauseRequests pauses;
  private final SnapshotMemory.Share memory;
  private final boolean fromOutside;
  private int runs;

  SteppedRead(RoutingClient client, Reads reads, long deadlineNanos) {
    this.client = client;
    this.reads = reads;
    this.fromOutside = !reads.loop().inLoop();
    this.memory = client.snapshotMemory.newShare();
    this.backstop =
        new Operation<>(deadlineNanos + GRACE_NANOS, 1) {
          @Override
          public void start() {}

          @Override
          protected void onLeave(boolean answered) {
            memory.release();
          }
        };
    this.outcome = backstop.future.completedBy(reads.loop());
    this.deadlineNanos = deadlineNanos;
    this.startNanos = reads.clock().nanos();
    this.pauses = new PauseRequests(reads, outcome, startNanos);
  }

  /** Runs {@code reader} on this thread. */
  T run(Function<Snapshot, T> reader) {
    try {
      for (SnapshotRun run = begin(List.of()); ; run = after(run)) {
        try {
          T result = reader.apply(run);
          if (run.end()) {
            return result;
          }
        } catch (Throwable thrown) {
          if (run.end()) {
            throw thrown;
          }
        }
      }
    } finally {
      memory.release();
      outcome.completeExceptionally(new Ended()); // Ends the pauses.
    }
  }

  CompletableFuture<T> runAsync(Function<Snapshot, ? extends CompletionStage<T>> reader) {
    runAsync(reader, begin(List.of()));
    return outcome.isDone() ? outcome : client.submit(backstop);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every path ends the outcome, or runs again.
  private void runAsync(Function<Snapshot, ? extends CompletionStage<T>> reader, SnapshotRun run) {
    CompletableFuture.completedFuture(run)
        .thenCompose(reader)
        .whenComplete((result, failure) -> {
          if (!run.end() && !outcome.isDone()) {
            runAgain(reader, run);
            return;
          }
          memory.release();
          if (failure == null) {
            finish(result);
          } else {
            outcome.completeExceptionally(Causes.unwrap(failure));
          }
        });
  }

  /** Off the loop, the backstop is left to the next sweep. */
  private void finish(T result) {
    if (reads.loop().inLoop()) {
      backstop.finish(result);
    } else {
      outcome.complete(result);
    }
  }

  private void runAgain(
      Function<Snapshot, ? extends CompletionStage<T>> reader, SnapshotRun spoiled) {
    try {
      runAsync(reader, after(spoiled));
    } catch (ReadException late) {
      memory.release();
      outcome.completeExceptionally(late);
    }
  }

  private SnapshotRun after(SnapshotRun spoiled) {
    if (reads.clock().nanos() - deadlineNanos >= 0) {
      throw new ReadException(Reason.TIMEOUT, "the keys of a snapshot kept changing for too long");
    }
    reads.counters().reruns.increment();
    return begin(spoiled.asked());
  }

  private SnapshotRun begin(List<Key> likely) {
    if (++runs == FIRST_RUN_WITH_PAUSES) {
      pauses.turnOn();
    }
    return new SnapshotRun(client, reads, pauses, memory, deadlineNanos, fromOutside, likely);
  }

  /** It has no stack trace, which would cost more than a snapshot of a few hits. */
  private static final class Ended extends Exception {
    private static final long serialVersionUID = 1;

    Ended() {
      super(null, null, false, false);
    }
  }
}
