package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.internal.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a caller's function until one run has been shown a single instant (S6).
 *
 * <p>A run has one {@link ReadSet}, and each step is a {@link Query} that adds keys to it. A later
 * run first reads all the keys of the run before it together. If the function asks for the same
 * keys again, as it mostly does, nothing can then go wrong. If its keys depend on a value that
 * keeps changing, writes are paused from the third run on.
 */
final class SteppedRead<T extends @Nullable Object> {
  private static final int FIRST_RUN_WITH_PAUSES = 3;
  private static final Failure CONTRADICTED =
      new Failure(Reason.UNAVAILABLE, "a key of the snapshot has changed; the read starts again");

  private final RoutingClient client;
  private final Reads reads;
  private final long deadlineNanos;
  private final CompletableFuture<T> outcome = new CompletableFuture<>();
  private final PauseRequests pauses;
  private int runs;

  SteppedRead(RoutingClient client, Reads reads, long deadlineNanos) {
    this.client = client;
    this.reads = reads;
    this.deadlineNanos = deadlineNanos;
    this.pauses = new PauseRequests(reads, outcome);
  }

  /** Runs {@code reader} on this thread. */
  T run(Function<Snapshot, T> reader) {
    try {
      for (Run run = new Run(List.of()); ; run = after(run)) {
        try {
          T result = reader.apply(run);
          if (run.end()) {
            return result;
          }
        } catch (RuntimeException thrown) {
          if (run.end()) {
            throw thrown;
          }
        }
      }
    } finally {
      outcome.cancel(false); // Ends the pauses.
    }
  }

  CompletableFuture<T> runAsync(Function<Snapshot, ? extends CompletionStage<T>> reader) {
    runAsync(reader, new Run(List.of()));
    return outcome;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every path ends the outcome, or runs again.
  private void runAsync(Function<Snapshot, ? extends CompletionStage<T>> reader, Run run) {
    CompletableFuture.completedFuture(run)
        .thenCompose(reader)
        .whenComplete((result, failure) -> {
          if (!run.end() && !outcome.isDone()) {
            runAgain(reader, run);
          } else if (failure == null) {
            outcome.complete(result);
          } else {
            outcome.completeExceptionally(Causes.unwrap(failure));
          }
        });
  }

  private void runAgain(Function<Snapshot, ? extends CompletionStage<T>> reader, Run spoiled) {
    try {
      runAsync(reader, after(spoiled));
    } catch (ReadException late) {
      outcome.completeExceptionally(late);
    }
  }

  private Run after(Run spoiled) {
    if (reads.clock().nanos() - deadlineNanos >= 0) {
      throw new ReadException(Reason.TIMEOUT, "the keys of a snapshot kept changing for too long");
    }
    reads.counters().reruns.increment();
    return new Run(spoiled.askedKeys());
  }

  /**
   * One run's view. Steps follow each other through their futures, so one at a time has the set.
   */
  private final class Run implements Snapshot {
    private final ReadSet set;
    private final Map<Key, Integer> slots = new HashMap<>();
    private List<Key> toPrefetch;
    private volatile boolean contradicted;

    // Guarded by this.
    private final Set<Key> asked = new LinkedHashSet<>();
    private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(null);
    private boolean ended;

    Run(List<Key> likelyKeys) {
      long startMillis = reads.clock().wallMillis();
      this.set = new ReadSet(new Key[0], reads.clock().nanos(), startMillis);
      this.toPrefetch = likelyKeys;
      if (++runs == FIRST_RUN_WITH_PAUSES) {
        pauses.turnOn();
      }
    }

    @Override
    public List<Versioned> getAll(List<Key> keys) {
      client.requireMayBlock();
      return Blocking.read(getAllAsync(keys));
    }

    @Override
    public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keyList) {
      List<Key> keys = List.copyOf(keyList);
      CompletableFuture<Boolean> mayStart = new CompletableFuture<>();
      CompletableFuture<List<Versioned>> step;
      synchronized (this) {
        if (ended) {
          throw new IllegalStateException(
              "a snapshot may be used only until its function has ended");
        }
        Failure tooMany = Failure.ifTooManyKeys(keys.size(), Limits.MAX_KEYS_PER_READ);
        if (tooMany == null) {
          int newKeys = (int) keys.stream().distinct().filter(key -> !asked.contains(key)).count();
          tooMany = Failure.ifTooManyKeys(asked.size() + newKeys, MAX_KEYS);
        }
        if (tooMany != null) {
          return CompletableFuture.failedFuture(tooMany.toReadException());
        }
        asked.addAll(keys);
        // After a failed step the set is in no known state, and all later steps fail with it.
        step = CompletableFuture.allOf(lastStep, mayStart).thenCompose(none -> step(keys));
        lastStep = step;
      }
      mayStart.complete(true); // Outside the lock, since a step can run the caller's code.
      return step.copy();
    }

    private CompletableFuture<List<Versioned>> step(List<Key> keys) {
      List<Key> unread = new ArrayList<>();
      for (List<Key> wanted : List.of(keys, toPrefetch)) {
        for (Key key : wanted) {
          if (slots.putIfAbsent(key, slots.size()) == null) {
            unread.add(key);
          }
        }
      }
      toPrefetch = List.of();
      if (unread.isEmpty()) {
        return CompletableFuture.completedFuture(show(keys));
      }
      Key[] newKeys = unread.toArray(new Key[0]);
      set.add(newKeys);
      Query<List<Versioned>> query =
          new Query<>(reads, set, same -> keepAndShow(keys), pauses, deadlineNanos);
      long nowMillis = reads.clock().wallMillis();
      return client.read(query, newKeys, reads.clock().nanos(), nowMillis);
    }

    private List<Versioned> keepAndShow(List<Key> keys) {
      if (set.isContradicted()) {
        contradicted = true;
        throw CONTRADICTED.toReadException();
      }
      for (int slot = 0; slot < set.size(); slot++) {
        set.keep(slot);
      }
      return show(keys);
    }

    private List<Versioned> show(List<Key> keys) {
      List<Versioned> answers = new ArrayList<>(keys.size());
      for (Key key : keys) {
        int slot = Objects.requireNonNull(slots.get(key));
        set.markShown(slot);
        answers.add(set.versioned(slot));
      }
      return answers;
    }

    /** Says whether what the function made of this run stands. */
    synchronized boolean end() {
      ended = true;
      return !contradicted;
    }

    synchronized List<Key> askedKeys() {
      return List.copyOf(asked);
    }
  }
}
