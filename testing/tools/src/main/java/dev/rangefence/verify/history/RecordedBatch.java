package dev.rangefence.verify.history;

import dev.rangefence.client.Condition;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The record of a batch, which its caller fills alongside the real one. A single write is a batch
 * of one. A condition on a prefix is recorded as one on each key that anybody may write under it.
 */
public final class RecordedBatch {
  private record Part(Kind kind, long condition, long value) {}

  private static final Part UNTOUCHED = new Part(Kind.CHECK, Operation.ALWAYS, Values.NONE);

  private final Recorder recorder;
  private final String client;
  private final Map<Key, Part> parts = new LinkedHashMap<>();

  RecordedBatch(Recorder recorder, String client) {
    this.recorder = recorder;
    this.client = client;
  }

  /** A key has one condition: the last that is given. */
  public RecordedBatch check(Key key, Condition condition) {
    long required =
        switch (condition) {
          case Condition.Always _ -> Operation.ALWAYS;
          case Condition.IfPresent _ -> Operation.IF_PRESENT;
          case Condition.IfVersion(Version version) -> version.value();
        };
    Part part = parts.getOrDefault(key, UNTOUCHED);
    parts.put(key, new Part(part.kind, required, part.value));
    return this;
  }

  /** Returns the value to put, which no other write has. */
  public Bytes put(Key key, int bytes) {
    long id = recorder.nextId();
    parts.put(key, new Part(Kind.PUT, parts.getOrDefault(key, UNTOUCHED).condition, id));
    return Values.make(key, id, bytes);
  }

  public RecordedBatch delete(Key key) {
    parts.put(
        key, new Part(Kind.DELETE, parts.getOrDefault(key, UNTOUCHED).condition, Values.NONE));
    return this;
  }

  /**
   * Records the batch as of unknown outcome, sends it, and then records what became of it.
   *
   * @param conflicting the key that a conflict names
   */
  public <T> CompletableFuture<T> send(
      Supplier<CompletableFuture<T>> send,
      Function<T, @Nullable Key> conflicting,
      Function<T, WriteOutcome> asWriteOutcome) {
    long transaction = parts.size() > 1 ? recorder.nextId() : Operation.ALONE;
    long now = recorder.nanos();
    List<Operation> open =
        parts.entrySet().stream()
            .map(entry -> {
              Part part = entry.getValue();
              return new Operation(
                  client,
                  entry.getKey(),
                  part.kind,
                  part.condition,
                  part.value,
                  Outcome.UNKNOWN,
                  0,
                  now,
                  now,
                  transaction);
            })
            .toList();
    int place = recorder.add(open);
    return send.get()
        .whenComplete((result, _) -> {
          long endNanos = recorder.nanos();
          WriteOutcome outcome = result == null ? null : asWriteOutcome.apply(result);
          Key named = outcome instanceof WriteOutcome.Conflict ? conflicting.apply(result) : null;
          recorder.replace(
              place, open.stream().map(part -> ended(part, outcome, named, endNanos)).toList());
        });
  }

  private static Operation ended(
      Operation part, @Nullable WriteOutcome outcome, @Nullable Key conflicting, long endNanos) {
    return switch (outcome) {
      case WriteOutcome.Committed(Version made) -> part.committed(made.value(), endNanos);
      case WriteOutcome.Conflict(Version current) ->
          part.key().equals(conflicting)
              ? part.ended(Outcome.CONFLICT, current.value(), endNanos)
              : part.ended(Outcome.SKIPPED, 0, endNanos);
      case WriteOutcome.Refused _ -> part.ended(Outcome.REFUSED, 0, endNanos);
      case WriteOutcome.Unknown _ -> part.ended(Outcome.UNKNOWN, 0, endNanos);
      case null -> part.ended(Outcome.UNKNOWN, 0, endNanos);
    };
  }
}
