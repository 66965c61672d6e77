package dev.rangefence.verify.history;

import dev.rangefence.client.Condition;
import dev.rangefence.client.Versioned;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Clock;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notes each operation's start before it is sent and its end after it has returned, so that the
 * recorded interval contains the real one. Any thread may use it.
 */
public final class Recorder {
  private final Clock clock;
  private final long originNanos;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private long lastValue;

  /**
   * @param id tells this recorder's values from those of any other that writes the same keys
   */
  public Recorder(Clock clock, int id) {
    this.clock = clock;
    this.originNanos = clock.nanos();
    this.lastValue = (long) (id & Integer.MAX_VALUE) << Integer.SIZE;
  }

  /** The time since this was made, which is what its history is in. */
  public long nanos() {
    return clock.nanos() - originNanos;
  }

  /** Records the read that {@code send} makes of {@code keys}. */
  public CompletableFuture<List<Versioned>> read(
      String client, List<Key> keys, Supplier<CompletableFuture<List<Versioned>>> send) {
    long startNanos = nanos();
    return send.get()
        .whenComplete((answers, _) -> observed(client, Kind.READ, keys, answers, startNanos));
  }

  /** Records what storage itself held, by a read that began at {@code startNanos}. */
  public void audited(List<Key> keys, List<Versioned> answers, long startNanos) {
    observed("audit", Kind.AUDIT, keys, answers, startNanos);
  }

  /** Makes a value that no other write has, and records the put that {@code send} makes of it. */
  public CompletableFuture<WriteOutcome> put(
      String client,
      Key key,
      int bytes,
      Condition condition,
      Function<Bytes, CompletableFuture<WriteOutcome>> send) {
    long id = nextValue();
    Bytes value = Values.make(key, id, bytes);
    return write(client, key, Kind.PUT, id, condition, () -> send.apply(value));
  }

  /** Records the delete that {@code send} makes. */
  public CompletableFuture<WriteOutcome> delete(
      String client, Key key, Condition condition, Supplier<CompletableFuture<WriteOutcome>> send) {
    return write(client, key, Kind.DELETE, Values.NONE, condition, send);
  }

  /** Notes something that is about to be done to the cluster. */
  public synchronized Event note(Event.Kind kind, String text) {
    events.add(new Event(nanos(), kind, text));
    return events.getLast();
  }

  /**
   * Takes over what another process on this machine recorded. Processes share the monotonic clock,
   * so only the origins differ.
   */
  public synchronized void adopt(History other, long otherOriginNanos) {
    long shift = otherOriginNanos - originNanos;
    for (Operation operation : other.operations()) {
      operations.add(
          operation.between(operation.startNanos() + shift, operation.endNanos() + shift));
    }
  }

  /** The clock's reading when this was made. */
  public long originNanos() {
    return originNanos;
  }

  /** All so far. Writes that are still open have an unknown outcome. */
  public synchronized History history() {
    return new History(List.copyOf(operations), List.copyOf(events));
  }

  private synchronized long nextValue() {
    lastValue++;
    return lastValue;
  }

  private CompletableFuture<WriteOutcome> write(
      String client,
      Key key,
      Kind kind,
      long value,
      Condition condition,
      Supplier<CompletableFuture<WriteOutcome>> send) {
    long required =
        switch (condition) {
          case Condition.Always _ -> Operation.ALWAYS;
          case Condition.IfPresent _ -> Operation.IF_PRESENT;
          case Condition.IfVersion(Version version) -> version.value();
        };
    long now = nanos();
    Operation open =
        new Operation(client, key, kind, required, value, Outcome.UNKNOWN, 0, now, now);
    int index;
    synchronized (this) {
      index = operations.size();
      operations.add(open);
    }
    return send.get()
        .whenComplete((outcome, _) -> {
          long endNanos = nanos();
          Operation done =
              switch (outcome) {
                case WriteOutcome.Committed(Version v) ->
                    open.ended(Outcome.OK, v.value(), endNanos);
                case WriteOutcome.Conflict(Version v) ->
                    open.ended(Outcome.CONFLICT, v.value(), endNanos);
                case WriteOutcome.Refused _ -> open.ended(Outcome.REFUSED, 0, endNanos);
                case WriteOutcome.Unknown _ -> open.ended(Outcome.UNKNOWN, 0, endNanos);
                case null -> open.ended(Outcome.UNKNOWN, 0, endNanos);
              };
          synchronized (this) {
            operations.set(index, done);
          }
        });
  }

  private void observed(
      String client,
      Kind kind,
      List<Key> keys,
      @Nullable List<Versioned> answers,
      long startNanos) {
    long endNanos = nanos();
    Outcome outcome = answers == null ? Outcome.REFUSED : Outcome.OK;
    List<Operation> reads = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      Versioned answer = answers == null ? Versioned.ABSENT : answers.get(i);
      long value = answer.found() ? Values.idOf(key, answer.value()) : Values.NONE;
      long version = answer.version().value();
      reads.add(
          new Operation(
              client, key, kind, Operation.ALWAYS, value, outcome, version, startNanos, endNanos));
    }
    synchronized (this) {
      operations.addAll(reads);
    }
  }
}
