package dev.rangefence.client;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.internal.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a caller's function until one run has been shown a single instant (S6).
 *
 * <p>A run has one {@link ReadSet}, and a {@link Query} adds the keys or pages of a step to it.
 * Steps that begin while that query is open join it. A later run first reads all the keys of the
 * run before it together. If the function asks for the same keys again, as it mostly does, nothing
 * can then go wrong. If its keys depend on a value that keeps changing, writes are paused from the
 * third run on, or the second if it is slow.
 */
final class SteppedRead<T extends @Nullable Object> {
  private static final Failure CONTRADICTED =
      new Failure(Reason.UNAVAILABLE, "a key of the snapshot has changed; the read starts again");

  private final RoutingClient client;
  private final Reads reads;
  private final long startNanos;
  private final long deadlineNanos;
  private final CompletableFuture<T> outcome;
  private final PauseRequests pauses;
  private int runs;

  SteppedRead(RoutingClient client, Reads reads, long deadlineNanos) {
    this.client = client;
    this.reads = reads;
    this.deadlineNanos = deadlineNanos;
    this.startNanos = reads.clock().nanos();
    this.outcome = new LoopFuture<T>().completedBy(reads.loop());
    this.pauses = new PauseRequests(reads, outcome, startNanos);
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
      outcome.completeExceptionally(new Ended()); // Ends the pauses.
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

  /** It has no stack trace, which would cost more than a snapshot of a few hits. */
  private static final class Ended extends Exception {
    private static final long serialVersionUID = 1;

    Ended() {
      super(null, null, false, false);
    }
  }

  /** A step's slots, and how to show their answers. */
  private record Step<E>(int[] slots, View<E> view, CompletableFuture<List<E>> future) {
    /** Takes the answers out of the set now, and returns what hands them over. */
    Runnable show(ReadSet set) {
      List<E> answers = new ArrayList<>(slots.length);
      for (int index = 0; index < slots.length; index++) {
        set.markShown(slots[index]);
        answers.add(view.of(slots[index], index));
      }
      return () -> future.complete(answers);
    }
  }

  private interface View<E> {
    E of(int slot, int index);
  }

  /**
   * One run's view. Whoever finds it idle takes the set, and has it until its query has ended. Only
   * the loop adds steps to that query meanwhile. No lock is held while the caller's code runs.
   */
  private final class Run implements Snapshot {
    private final ReadSet set;
    private volatile boolean contradicted;

    // Guarded by this.
    private final Map<Key, Integer> slots = new LinkedHashMap<>();

    /** The slots that steps have named. The others were only likely. */
    private final BitSet asked = new BitSet();

    /** Keys that have a slot, and are not in the set yet. */
    private final List<Key> unread = new ArrayList<>();

    private final List<Step<?>> waiting = new ArrayList<>();
    private final List<Step<?>> running = new ArrayList<>();
    private @Nullable Query<?> joinable;
    private boolean busy;
    private boolean joinDue;
    private boolean ended;

    /** After a failed step the set is in no known state, and all later steps fail with it. */
    private @Nullable Throwable failure;

    Run(List<Key> likely) {
      long startMillis = reads.clock().wallMillis();
      this.set = new ReadSet(new Key[0], reads.clusterNumber(), reads.clock().nanos(), startMillis);
      likely.forEach(this::slotOf);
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
    public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys) {
      return readKeys(List.copyOf(keys), Limits.MAX_KEYS_PER_READ);
    }

    private CompletableFuture<List<Versioned>> readKeys(List<Key> keys, int limit) {
      return step(keys, limit, (slot, index) -> set.versioned(slot));
    }

    @Override
    public List<Listing> listAll(List<ListCursor> cursors) {
      client.requireMayBlock();
      return Blocking.read(listAllAsync(cursors), timeLeft());
    }

    @Override
    public CompletableFuture<List<Listing>> listAllAsync(List<ListCursor> list) {
      List<ListCursor> cursors = List.copyOf(list);
      CompletableFuture<List<Listing>> pages =
          step(
              PageNames.of(cursors),
              Limits.MAX_KEYS_PER_READ,
              (slot, index) -> set.listing(slot, cursors.get(index)));
      return ListCursor.anyBringsValues(cursors) ? pages.thenCompose(this::addValues) : pages;
    }

    private CompletableFuture<List<Listing>> addValues(List<Listing> pages) {
      List<Key> keys = new ArrayList<>();
      pages.stream().filter(Listing::needsValues).forEach(page -> keys.addAll(page.keys()));
      return readKeys(keys, Integer.MAX_VALUE).thenApply(values -> Listing.shareOut(pages, values));
    }

    private <E> CompletableFuture<List<E>> step(List<Key> keys, int limit, View<E> view) {
      Step<E> step = new Step<>(new int[keys.size()], view, outcome.newIncompleteFuture());
      boolean wasIdle;
      synchronized (this) {
        if (ended) {
          throw new IllegalStateException(
              "a snapshot may be used only until its function has ended");
        }
        Failure tooMany = ifTooMany(keys, limit);
        Throwable refusal = tooMany == null ? failure : tooMany.toReadException();
        if (refusal != null) {
          return CompletableFuture.failedFuture(refusal);
        }
        for (int index = 0; index < keys.size(); index++) {
          step.slots[index] = slotOf(keys.get(index));
          asked.set(step.slots[index]);
        }
        waiting.add(step);
        wasIdle = !busy;
        busy = true;
      }
      if (wasIdle) {
        beginQuery();
      } else {
        joinSoon();
      }
      return step.future;
    }

    private @Nullable Failure ifTooMany(List<Key> keys, int limit) {
      Failure inThisStep = Failure.ifTooManyKeys(keys.size(), limit);
      if (inThisStep != null || slots.size() + keys.size() <= MAX_KEYS) {
        return inThisStep;
      }
      long more = keys.stream().distinct().filter(key -> !wasAsked(slots.get(key))).count();
      return Failure.ifTooManyKeys(asked.cardinality() + (int) more, MAX_KEYS);
    }

    private boolean wasAsked(@Nullable Integer slot) {
      return slot != null && asked.get(slot);
    }

    private int slotOf(Key key) {
      Integer slot = slots.putIfAbsent(key, slots.size());
      if (slot != null) {
        return slot;
      }
      unread.add(key);
      return slots.size() - 1;
    }

    /** Puts the keys of the waiting steps in the set, and returns those that are new to it. */
    private synchronized Key[] takeWaiting() {
      Key[] newKeys = unread.toArray(new Key[0]);
      unread.clear();
      running.addAll(waiting);
      waiting.clear();
      set.add(newKeys);
      return newKeys;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The steps' own futures carry every outcome.
    private void beginQuery() {
      Key[] newKeys = takeWaiting();
      if (newKeys.length == 0) {
        endSteps(null);
        return;
      }
      Query<Boolean> query = new Query<>(reads, set, same -> keepAll(), pauses, deadlineNanos);
      long nowMillis = reads.clock().wallMillis();
      client.read(query, newKeys, reads.clock().nanos(), nowMillis);
      if (!query.done()) {
        synchronized (this) {
          joinable = query;
        }
        joinSoon();
      }
      query.future.whenComplete((kept, thrown) -> endSteps(thrown));
    }

    private boolean keepAll() {
      if (set.isContradicted()) {
        contradicted = true;
        throw CONTRADICTED.toReadException();
      }
      for (int slot = 0; slot < set.size(); slot++) {
        set.keep(slot);
      }
      return true;
    }

    private void joinSoon() {
      synchronized (this) {
        if (joinable == null || waiting.isEmpty() || joinDue) {
          return;
        }
        joinDue = true;
      }
      reads.loop().execute(this::join);
    }

    /** Steps that miss the query wait for the next, which begins when this one has ended. */
    private void join() {
      Query<?> query;
      Key[] newKeys;
      synchronized (this) {
        joinDue = false;
        query = joinable;
        if (query == null || query.done() || waiting.isEmpty()) {
          return;
        }
        newKeys = takeWaiting();
      }
      client.join(query, newKeys);
    }

    private void endSteps(@Nullable Throwable thrown) {
      List<Runnable> endings = new ArrayList<>();
      boolean more;
      synchronized (this) {
        joinable = null;
        failure = thrown;
        if (thrown == null) {
          running.forEach(step -> endings.add(step.show(set)));
        } else {
          running.addAll(waiting);
          waiting.clear();
          running.forEach(step -> endings.add(() -> step.future.completeExceptionally(thrown)));
        }
        running.clear();
        more = !waiting.isEmpty();
        busy = more;
      }
      if (more) {
        beginQuery();
      }
      endings.forEach(Runnable::run);
    }

    /** Says whether what the function made of this run stands. */
    synchronized boolean end() {
      ended = true;
      return !contradicted;
    }

    synchronized List<Key> asked() {
      return slots.keySet().stream().filter(key -> wasAsked(slots.get(key))).toList();
    }
  }
}
