package dev.rangefence.verify.scenario;

import dev.rangefence.bench.load.Latencies;
import dev.rangefence.client.BulkWriter;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Reason;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.time.Loop;
import dev.rangefence.core.time.Timer;
import dev.rangefence.net.Loops;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Clients that offer more operations than can be recorded, and count how those end. */
final class Crowd implements AutoCloseable {
  static final String DONE = "done";
  static final String OVERLOADED = "OVERLOADED";
  static final String UNKNOWN = "unknown: ";

  private static final Duration TICK = Duration.ofMillis(1);

  /** Starts an operation, and gives the name of its outcome. */
  interface Action extends Function<RangefenceClient, CompletableFuture<String>> {}

  private final Run run;
  private final Loops loops;
  private final List<RangefenceClient> clients = new ArrayList<>();

  Crowd(Run run, String name, int size, int threads) {
    this.run = run;
    loops = new Loops(name, threads);
    for (int i = 0; i < size; i++) {
      clients.add(
          run.cluster().clientBuilder().name(name).copies(Copies.NONE).loop(loopOf(i)).build());
    }
    clients.forEach(client -> client.ready().join());
  }

  private Loop loopOf(int client) {
    return loops.list().get(client % loops.list().size());
  }

  static Action put(Supplier<Key> keys, Bytes value) {
    return client -> put(keys, value, client.writeTimeout()).apply(client);
  }

  static Action put(Supplier<Key> keys, Bytes value, Duration timeout) {
    return client ->
        client
            .write(keys.get(), value, Condition.always(), timeout)
            .thenApply(outcome ->
                switch (outcome) {
                  case WriteOutcome.Committed _ -> DONE;
                  case WriteOutcome.Refused refused -> nameOf(refused.reason(), refused.detail());
                  case WriteOutcome.Conflict _ -> "conflict";
                  case WriteOutcome.Unknown unknown -> UNKNOWN + unknown.detail();
                });
  }

  /** Every key must have {@code value}. */
  static Action read(Supplier<List<Key>> keys, Bytes value) {
    Predicate<Versioned> right = answer -> answer.found() && value.equals(answer.value());
    return client ->
        client
            .getAllAsync(keys.get())
            .handle((answers, failure) -> {
              if (failure == null) {
                return answers.stream().allMatch(right) ? DONE : "wrong";
              }
              return Causes.unwrap(failure) instanceof ReadException refusal
                  ? nameOf(refusal.reason(), String.valueOf(refusal.getMessage()))
                  : failure.toString();
            });
  }

  static void store(Run run, List<Key> keys, Bytes value) {
    try (RangefenceClient client = run.cluster().newClient()) {
      for (int from = 0; from < keys.size(); from += 1000) {
        keys.subList(from, Math.min(keys.size(), from + 1000)).stream()
            .map(key -> client.putAsync(key, value))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
  }

  static Key anyOf(List<Key> keys) {
    return keys.get(ThreadLocalRandom.current().nextInt(keys.size()));
  }

  static Bytes noise(Run run, int length) {
    byte[] bytes = new byte[length];
    run.random().nextBytes(bytes);
    return Bytes.wrap(bytes);
  }

  private static String nameOf(Reason reason, String detail) {
    return reason == Reason.OVERLOADED ? OVERLOADED : reason + ": " + detail;
  }

  /** Has each client keep {@code depth} operations open, and begin at least that many. */
  Outcomes flood(int depth, Duration warmUp, Duration time, Action action) {
    Outcomes outcomes = new Outcomes(warmUp, time);
    for (int i = 0; i < clients.size() * depth; i++) {
      repeat(i % clients.size(), outcomes, action);
    }
    return await(outcomes);
  }

  private void repeat(int client, Outcomes outcomes, Action action) {
    outcomes.open.incrementAndGet();
    Loop loop = loopOf(client);
    loop.execute(() ->
        outcomes
            .count(System.nanoTime(), action.apply(clients.get(client)))
            .thenRun(() -> {
              if (!outcomes.isOver()) {
                repeat(client, outcomes, action);
              }
              outcomes.open.decrementAndGet();
            }));
  }

  /** Begins {@code count} operations at once, from this thread, with the clients in turn. */
  Outcomes burst(int count, Action action) {
    Outcomes outcomes = new Outcomes(Duration.ZERO, Duration.ZERO);
    outcomes.open.set(count);
    for (int i = 0; i < count; i++) {
      outcomes
          .count(System.nanoTime(), action.apply(clients.get(i % clients.size())))
          .thenRun(outcomes.open::decrementAndGet);
    }
    return await(outcomes);
  }

  /** Has each client load its part of the keys. Each whole load counts as one operation. */
  Outcomes load(List<Key> keys, Bytes value) {
    Outcomes outcomes = new Outcomes(Duration.ZERO, Duration.ZERO);
    int each = keys.size() / clients.size();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < clients.size(); i++) {
        RangefenceClient client = clients.get(i);
        List<Key> part = keys.subList(i * each, (i + 1) * each);
        threads.execute(
            () -> outcomes.add(load(client, part, value), outcomes.fromNanos, System.nanoTime()));
      }
    }
    return outcomes;
  }

  private static String load(RangefenceClient client, List<Key> keys, Bytes value) {
    try (BulkWriter writer = BulkWriter.of(client)) {
      keys.forEach(key -> writer.put(key, value));
      return DONE;
    } catch (BulkWriter.Stopped stopped) {
      return String.valueOf(stopped.getCause());
    }
  }

  /** Begins operations at a steady rate, whatever becomes of them. Returns at once. */
  Outcomes offer(double perSecond, Duration warmUp, Duration time, Action action) {
    Outcomes outcomes = new Outcomes(warmUp, time);
    int threads = loops.list().size();
    for (int i = 0; i < threads; i++) {
      outcomes.open.incrementAndGet();
      new Stream(i, threads, 1e9 * threads / perSecond, outcomes, action).tick();
    }
    return outcomes;
  }

  /** Waits until the last operation has ended. */
  Outcomes await(Outcomes outcomes) {
    Waiting.sleep(Duration.ofNanos(Math.max(0, outcomes.endNanos - System.nanoTime())));
    run.await("every operation has ended", () -> outcomes.open.get() == 0);
    return outcomes;
  }

  /** Has every client send a read and then stop reading, until the result is cancelled. */
  Timer stallAfter(Action action) {
    CountDownLatch wake = new CountDownLatch(1);
    CountDownLatch stalled = new CountDownLatch(loops.list().size());
    for (int i = 0; i < clients.size(); i++) {
      RangefenceClient client = clients.get(i);
      loopOf(i).execute(() -> action.apply(client).exceptionally(Throwable::toString));
    }
    // A request leaves within two turns of its loop, before any reply is read.
    Runnable stall =
        () -> {
          stalled.countDown();
          run.await("the stalled clients are woken", () -> wake.getCount() == 0);
        };
    for (Loop loop : loops.list()) {
      loop.execute(() -> loop.execute(() -> loop.execute(() -> loop.execute(stall))));
    }
    run.await("the clients stall", () -> stalled.getCount() == 0);
    return wake::countDown;
  }

  @Override
  public void close() {
    clients.forEach(RangefenceClient::close);
    loops.close();
  }

  /** One loop's part of a steady rate, which its clients take in turn. */
  private final class Stream {
    private final int first;
    private final int stride;
    private final double gapNanos;
    private final Outcomes outcomes;
    private final Action action;
    private final long startNanos = System.nanoTime();
    private int next;
    private long begun;

    Stream(int first, int stride, double gapNanos, Outcomes outcomes, Action action) {
      this.first = first;
      this.stride = stride;
      this.gapNanos = gapNanos;
      this.outcomes = outcomes;
      this.action = action;
      this.next = first;
    }

    void tick() {
      long nowNanos = System.nanoTime();
      if (outcomes.isOver()) {
        outcomes.open.decrementAndGet();
        return;
      }
      for (; begun * gapNanos <= nowNanos - startNanos; begun++) {
        outcomes.open.incrementAndGet();
        outcomes
            .count(nowNanos, action.apply(clients.get(next)))
            .thenRun(outcomes.open::decrementAndGet);
        next = next + stride < clients.size() ? next + stride : first;
      }
      loopOf(first).schedule(TICK, this::tick);
    }
  }

  /** How all operations ended. Rates and waits leave out the warm-up. */
  static final class Outcomes {
    private final long fromNanos;
    private final long endNanos;
    private final AtomicInteger open = new AtomicInteger();
    private final Map<String, Long> counts = new TreeMap<>();
    private final Latencies done = new Latencies();
    private final Latencies failed = new Latencies();
    private long doneInTime;

    private Outcomes(Duration warmUp, Duration time) {
      fromNanos = System.nanoTime() + warmUp.toNanos();
      endNanos = fromNanos + time.toNanos();
    }

    private boolean isOver() {
      return System.nanoTime() - endNanos >= 0;
    }

    private CompletableFuture<Void> count(long beganNanos, CompletableFuture<String> outcome) {
      return outcome.thenAccept(name -> add(name, beganNanos, System.nanoTime()));
    }

    private synchronized void add(String outcome, long beganNanos, long endedNanos) {
      counts.merge(outcome, 1L, Long::sum);
      boolean isDone = DONE.equals(outcome);
      if (beganNanos - fromNanos >= 0) {
        (isDone ? done : failed).record(endedNanos - beganNanos);
      }
      if (isDone && endedNanos - fromNanos >= 0 && endedNanos - endNanos < 0) {
        doneInTime++;
      }
    }

    synchronized long count(String prefix) {
      return counts.entrySet().stream()
          .filter(entry -> entry.getKey().startsWith(prefix))
          .mapToLong(Map.Entry::getValue)
          .sum();
    }

    synchronized double donePerSecond() {
      return doneInTime * 1e9 / (endNanos - fromNanos);
    }

    synchronized double doneMillisAt(double percentile) {
      return done.answered() == 0 ? 0 : done.millisAt(percentile);
    }

    synchronized double failedMillisAt(double percentile) {
      return failed.answered() == 0 ? 0 : failed.millisAt(percentile);
    }

    /** Whether some were done, and the others ended in one of {@code failures}. */
    synchronized boolean doneOr(String... failures) {
      return counts.containsKey(DONE)
          && counts.keySet().stream()
              .allMatch(name -> DONE.equals(name) || Set.of(failures).contains(name));
    }

    @Override
    public synchronized String toString() {
      return counts.toString();
    }
  }
}
