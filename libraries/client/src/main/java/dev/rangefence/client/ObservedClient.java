package dev.rangefence.client;

import static java.util.Objects.requireNonNull;

import dev.rangefence.client.CallListener.Kind;
import dev.rangefence.client.CallListener.Outcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Log;
import java.lang.System.Logger;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Times calls from outside, so that a client which nobody observes pays nothing for it. */
final class ObservedClient implements RangefenceClient {
  private static final Logger LOG = Log.named(ObservedClient.class.getName());

  private record Start(CallListener listener, long nanos) {}

  private final RangefenceClient client;
  private final CallListener listener;
  private final LongSupplier nanos;
  private volatile boolean listenerHasThrown;

  ObservedClient(RangefenceClient client, CallListener listener, LongSupplier nanos) {
    this.client = client;
    this.nanos = nanos;
    this.listener = listener;
  }

  @Override
  public List<Versioned> getAll(List<Key> keys, Duration timeout) {
    return time(Kind.READ, () -> client.getAll(keys, timeout));
  }

  @Override
  public CompletableFuture<List<Versioned>> getAllAsync(List<Key> keys, Duration timeout) {
    return timeAsync(Kind.READ, () -> client.getAllAsync(keys, timeout));
  }

  @Override
  public CompletableFuture<Integer> readInPlace(
      List<Key> keys, ValueReader reader, Duration timeout) {
    return timeAsync(Kind.READ, () -> client.readInPlace(keys, reader, timeout));
  }

  @Override
  public <T extends @Nullable Object> T snapshot(Function<Snapshot, T> reader) {
    return time(Kind.SNAPSHOT, () -> client.snapshot(reader));
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> snapshotAsync(
      Function<Snapshot, ? extends CompletionStage<T>> reader, Duration timeout) {
    return timeAsync(Kind.SNAPSHOT, () -> client.snapshotAsync(reader, timeout));
  }

  @Override
  public CompletableFuture<WriteOutcome> write(
      Key key, @Nullable Bytes value, Condition condition, Duration timeout) {
    return timeAsync(Kind.WRITE, () -> client.write(key, value, condition, timeout));
  }

  @Override
  public CompletableFuture<BatchOutcome> write(Batch batch, Duration timeout) {
    return timeAsync(Kind.BATCH, () -> client.write(batch, timeout));
  }

  @Override
  public CompletableFuture<Listing> listAsync(ListCursor cursor, Duration timeout) {
    return timeAsync(Kind.LIST, () -> client.listAsync(cursor, timeout));
  }

  @Override
  public CompletableFuture<Listing> listPageAsync(ListCursor cursor, Duration timeout) {
    return timeAsync(Kind.LIST, () -> client.listPageAsync(cursor, timeout));
  }

  @Override
  public CompletableFuture<Page> scan(Interval positions, @Nullable Key after) {
    return timeAsync(Kind.SCAN, () -> client.scan(positions, after));
  }

  private <T extends @Nullable Object> T time(Kind kind, Supplier<T> call) {
    Start start = start(kind);
    try {
      T result = call.get();
      report(kind, Outcome.OK, null, start);
      return result;
    } catch (Throwable thrown) {
      reportFailure(kind, thrown, start);
      throw thrown;
    }
  }

  /** The caller gets a future of its own, or its callbacks could run first and be timed too. */
  private <T extends @Nullable Object> CompletableFuture<T> timeAsync(
      Kind kind, Supplier<CompletableFuture<T>> call) {
    Start start = start(kind);
    CompletableFuture<T> running = call.get();
    CompletableFuture<T> reported = running.newIncompleteFuture(); // With its rules on waiting.
    running.whenComplete((result, thrown) -> {
      if (thrown == null) {
        reportResult(kind, result, start);
        reported.complete(result);
      } else {
        reportFailure(kind, thrown, start);
        reported.completeExceptionally(thrown);
      }
    });
    reported.whenComplete((result, thrown) -> {
      if (!running.isDone()) {
        running.cancel(false);
      }
    });
    return reported;
  }

  private void reportResult(Kind kind, @Nullable Object result, Start start) {
    Object ofWrite = isWrite(kind) ? result : null;
    if (ofWrite instanceof WriteOutcome.Refused refused) {
      report(kind, Outcome.REFUSED, refused.reason(), start);
    } else if (ofWrite instanceof BatchOutcome.Refused refused) {
      report(kind, Outcome.REFUSED, refused.reason(), start);
    } else if (ofWrite instanceof WriteOutcome.Unknown unknown) {
      report(kind, Outcome.UNKNOWN, unknown.reason(), start);
    } else if (ofWrite instanceof BatchOutcome.Unknown unknown) {
      report(kind, Outcome.UNKNOWN, unknown.reason(), start);
    } else {
      boolean conflict =
          ofWrite instanceof WriteOutcome.Conflict || ofWrite instanceof BatchOutcome.Conflict;
      report(kind, conflict ? Outcome.CONFLICT : Outcome.OK, null, start);
    }
  }

  private void reportFailure(Kind kind, Throwable thrown, Start start) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    Reason reason = cause instanceof ReadException failure ? failure.reason() : null;
    report(kind, isWrite(kind) ? Outcome.UNKNOWN : Outcome.FAILED, reason, start);
  }

  private static boolean isWrite(Kind kind) {
    return kind == Kind.WRITE || kind == Kind.BATCH;
  }

  /** A faulty listener must neither cost a caller its outcome nor flood the log. */
  private void report(Kind kind, Outcome outcome, @Nullable Reason reason, Start start) {
    try {
      start.listener.onEnd(kind, outcome, reason, nanos.getAsLong() - start.nanos);
    } catch (Throwable thrown) {
      log(thrown);
    }
  }

  private Start start(Kind kind) {
    CallListener ofCall = listener;
    try {
      ofCall = requireNonNull(listener.onStart(kind));
    } catch (Throwable thrown) {
      log(thrown);
    }
    return new Start(ofCall, nanos.getAsLong());
  }

  private void log(Throwable thrown) {
    LOG.log(
        listenerHasThrown ? Logger.Level.DEBUG : Logger.Level.WARNING,
        "a CallListener threw",
        thrown);
    listenerHasThrown = true;
  }

  @Override
  public CompletableFuture<Void> ready() {
    return client.ready();
  }

  @Override
  public Optional<Location> locate(Key key) {
    return client.locate(key);
  }

  @Override
  public Duration readTimeout() {
    return client.readTimeout();
  }

  @Override
  public Duration writeTimeout() {
    return client.writeTimeout();
  }

  @Override
  public ClientStats stats() {
    return client.stats();
  }

  @Override
  public void requireMayBlock() {
    client.requireMayBlock();
  }

  @Override
  public void close() {
    client.close();
  }
}
