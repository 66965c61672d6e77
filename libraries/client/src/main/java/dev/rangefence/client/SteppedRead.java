package dev.rangefence.client;

import dev.rangefence.client.operations.Failure;
import dev.rangefence.client.operations.Operation;
import dev.rangefence.client.reads.PauseRequests;
import dev.rangefence.client.reads.Query;
import dev.rangefence.client.reads.ReadSet;
import dev.rangefence.client.reads.Reads;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.LoopFuture;
import dev.rangefence.protocol.PageRequest;
import java.time.Duration;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a caller's function until one run has been shown a single instant (S6).
 *
 * <p>A run has one {@link ReadSet}, and each step is a {@link Query} that adds keys or a page to
 * it. A later run first reads all the keys of the run before it together. If the function asks for
 * the same keys again, as it mostly does, nothing can then go wrong. If its keys depend on a value
 * that keeps changing, writes are paused from the third run on, or the second if it is slow.
 */
final class SteppedRead<T extends @Nullable Object> {
  private static final Failure CONTRADICTED =
      new Failure(Reason.UNAVAILABLE, "a key of the snapshot has changed; the read starts again");

  /** A step that is late knows why, so it fails first. */
  private static final long GRACE_NANOS = 500_000_000;

  private final RoutingClient client;
  private final Reads reads;
  private final long startNanos;
  private final long deadlineNanos;

  /** Ends the outcome if the stages that should do so never do, as after a full heap. */
  private final Operation<T> backstop;

  private final CompletableFuture<T> outcome;
  private final PauseRequests pauses;
  private final boolean fromOutside;
  private int runs;

  SteppedRead(RoutingClient client, Reads reads, long deadlineNanos) {
    this.client = client;
    this.reads = reads;
    this.fromOutside = !reads.loop().inLoop();
    this.backstop =
        new Operation<>(deadlineNanos + GRACE_NANOS, 1) {
          @Override
          public void start() {}
        };
    this.outcome = backstop.future.completedBy(reads.loop());
    this.deadlineNanos = deadlineNanos;
    this.startNanos = reads.clock().nanos();
    this.pauses = new PauseRequests(reads, outcome, startNanos);
  }

  /** Runs {@code reader} on this thread. */
  T run(Function<Snapshot, T> reader) {
    try {
      for (Run run = new Run(Wanted.NOTHING); ; run = after(run)) {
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
      outcome.cancel(false); // Ends the pauses.
    }
  }

  CompletableFuture<T> runAsync(Function<Snapshot, ? extends CompletionStage<T>> reader) {
    runAsync(reader, new Run(Wanted.NOTHING));
    return outcome.isDone() ? outcome : client.submit(backstop);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every path ends the outcome, or runs again.
  private void runAsync(Function<Snapshot, ? extends CompletionStage<T>> reader, Run run) {
    CompletableFuture.completedFuture(run)
        .thenCompose(reader)
        .whenComplete((result, failure) -> {
          if (!run.end() && !outcome.isDone()) {
            runAgain(reader, run);
          } else if (failure == null) {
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

  private void runAgain(Function<Snapshot, ? extends CompletionStage<T>> reader, Run spoiled) {
    try {
      runAsync(reader, after(spoiled));
    } catch (ReadException late) {
      outcome.completeExceptionally(late);
    }
  }

  private Duration timeLeft() {
    return Duration.ofNanos(deadlineNanos - reads.clock().nanos());
  }

  private Run after(Run spoiled) {
    if (reads.clock().nanos() - deadlineNanos >= 0) {
      throw new ReadException(Reason.TIMEOUT, "the keys of a snapshot kept changing for too long");
    }
    reads.counters().reruns.increment();
    return new Run(spoiled.asked());
  }

  /** What a step, or a whole run, asks for. */
  private record Wanted(List<Key> keys, List<PageRequest> pages) {
    static final Wanted NOTHING = new Wanted(List.of(), List.of());
  }

  /**
   * One run's view. Steps follow each other through their futures, so one at a time has the set.
   */
  private final class Run implements Snapshot {
    private final ReadSet set;
    private final Map<Key, Integer> slots = new HashMap<>();
    private final Map<PageRequest, Integer> pageSlots = new HashMap<>();
    private Wanted toPrefetch;
    private volatile boolean contradicted;

    // Guarded by this.
    private final Set<Key> asked = new LinkedHashSet<>();
    private final Set<PageRequest> askedPages = new LinkedHashSet<>();
    private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(null);
    private boolean ended;

    Run(Wanted likely) {
      long startMillis = reads.clock().wallMillis();
      this.set = new ReadSet(new Key[0], reads.clusterNumber(), reads.clock().nanos(), startMillis);
      this.toPrefetch = likely;
      if (PauseRequests.areDue(++runs, reads.clock().nanos() - startNanos)) {
        pauses.turnOn();
      }
    }

    @Override
    public List<Versioned> getAll(List<Key> keys) {
      client.requireMayBlock();
      return Blocking.read(getAllAsync(keys), timeLeft());
    }

    @Override
    public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keyList) {
      List<Key> keys = List.copyOf(keyList);
      return enqueue(new Wanted(keys, List.of()), () -> show(keys));
    }

    @Override
    public Listing list(ListCursor cursor) {
      client.requireMayBlock();
      return Blocking.read(listAsync(cursor), timeLeft());
    }

    @Override
    public CompletableFuture<Listing> listAsync(ListCursor cursor) {
      return enqueue(new Wanted(List.of(), List.of(cursor.request())), () -> show(cursor));
    }

    private <R> CompletableFuture<R> enqueue(Wanted wanted, Supplier<R> show) {
      List<Key> keys = wanted.keys();
      CompletableFuture<Boolean> mayStart = new CompletableFuture<>();
      CompletableFuture<R> step;
      synchronized (this) {
        if (ended) {
          throw new IllegalStateException(
              "a snapshot may be used only until its function has ended");
        }
        Failure tooMany = Failure.ifTooManyKeys(keys.size(), Limits.MAX_KEYS_PER_READ);
        if (tooMany == null) {
          int newKeys = (int) keys.stream().distinct().filter(key -> !asked.contains(key)).count();
          int newPages = askedPages.containsAll(wanted.pages()) ? 0 : 1;
          tooMany =
              Failure.ifTooManyKeys(
                  asked.size() + askedPages.size() + newKeys + newPages, MAX_KEYS);
        }
        if (tooMany != null) {
          return CompletableFuture.failedFuture(tooMany.toReadException());
        }
        asked.addAll(keys);
        askedPages.addAll(wanted.pages());
        // After a failed step the set is in no known state, and all later steps fail with it.
        step = CompletableFuture.allOf(lastStep, mayStart).thenCompose(none -> step(wanted, show));
        lastStep = step;
      }
      mayStart.complete(true); // Outside the lock, since a step can run the caller's code.
      return new LoopFuture<R>().completedBy(reads.loop()).following(step);
    }

    private <R> CompletableFuture<R> step(Wanted wanted, Supplier<R> show) {
      int sizeBefore = set.size();
      List<Wanted> all = List.of(wanted, toPrefetch);
      toPrefetch = Wanted.NOTHING;
      all.forEach(each -> each.pages().forEach(page -> pageSlots.computeIfAbsent(page, set::add)));
      List<Key> unread = new ArrayList<>();
      for (Wanted each : all) {
        for (Key key : each.keys()) {
          if (slots.putIfAbsent(key, set.size() + unread.size()) == null) {
            unread.add(key);
          }
        }
      }
      if (unread.isEmpty() && set.size() == sizeBefore) {
        return CompletableFuture.completedFuture(show.get());
      }
      Key[] newKeys = unread.toArray(new Key[0]);
      set.add(newKeys);
      Query<R> query = new Query<>(reads, set, same -> keepAndShow(show), pauses, deadlineNanos);
      query.fromOutside = fromOutside;
      long nowMillis = reads.clock().wallMillis();
      return client.read(query, newKeys, reads.clock().nanos(), nowMillis);
    }

    private <R> R keepAndShow(Supplier<R> show) {
      if (set.isContradicted()) {
        contradicted = true;
        throw CONTRADICTED.toReadException();
      }
      for (int slot = 0; slot < set.size(); slot++) {
        set.keep(slot);
      }
      return show.get();
    }

    private Listing show(ListCursor cursor) {
      int slot = Objects.requireNonNull(pageSlots.get(cursor.request()));
      set.markShown(slot);
      return set.listing(slot, cursor);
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

    synchronized Wanted asked() {
      return new Wanted(List.copyOf(asked), List.copyOf(askedPages));
    }
  }
}
