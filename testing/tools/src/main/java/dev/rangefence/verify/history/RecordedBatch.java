package dev.rangefence.verify.history;

import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.Listing;
import dev.rangefence.client.Reason;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Batch} that goes into the history, as one operation for each key. A check of a prefix is
 * recorded as one of each <i>candidate</i>: each key under it that anybody may write. Check no key
 * twice.
 */
public final class RecordedBatch {
  private final Recorder recorder;
  private final String client;
  private final Batch batch = new Batch();
  private final Map<Key, Condition> conditions = new LinkedHashMap<>();

  /** The id of each value that is put, and {@link Values#NONE} for a delete. */
  private final Map<Key, Long> writes = new LinkedHashMap<>();

  RecordedBatch(Recorder recorder, String client) {
    this.recorder = recorder;
    this.client = client;
  }

  public RecordedBatch check(Key key, Condition condition) {
    batch.check(key, condition);
    conditions.put(key, condition);
    return this;
  }

  public RecordedBatch checkEmpty(Prefix prefix, List<Key> candidates) {
    batch.checkEmpty(prefix);
    candidates.forEach(key -> conditions.put(key, Condition.ifAbsent()));
    return this;
  }

  /** Checks that the prefix still holds what all {@code pages} of a listing showed. */
  public RecordedBatch checkUnchanged(List<Listing> pages, List<Key> candidates) {
    batch.checkUnchanged(pages.getLast());
    candidates.forEach(key -> conditions.put(key, Condition.ifAbsent()));
    for (Listing page : pages) {
      page.items().forEach(item -> conditions.put(item.key(), Condition.ifVersion(item.version())));
    }
    return this;
  }

  /** Puts a value that no other write has. */
  public RecordedBatch put(Key key, int bytes) {
    long id = recorder.nextId();
    batch.put(key, Values.make(key, id, bytes));
    writes.put(key, id);
    return this;
  }

  public RecordedBatch delete(Key key) {
    batch.delete(key);
    writes.put(key, Values.NONE);
    return this;
  }

  public List<Key> written() {
    return List.copyOf(writes.keySet());
  }

  /** Records the batch as of unknown outcome, has it sent, and then records what became of it. */
  public CompletableFuture<BatchOutcome> send(
      Function<Batch, CompletableFuture<BatchOutcome>> send) {
    Set<Key> keys = new LinkedHashSet<>(conditions.keySet());
    keys.addAll(writes.keySet());
    long transaction = recorder.nextId();
    long now = recorder.nanos();
    List<Operation> open = new ArrayList<>();
    for (Key key : keys) {
      long value = writes.getOrDefault(key, Values.NONE);
      Kind kind =
          !writes.containsKey(key) ? Kind.CHECK : value == Values.NONE ? Kind.DELETE : Kind.PUT;
      Condition condition = conditions.getOrDefault(key, Condition.always());
      open.add(Recorder.open(client, key, kind, condition, value, now, transaction));
    }
    int place = recorder.add(open);
    return send.apply(batch)
        .whenComplete((outcome, _) -> {
          long endNanos = recorder.nanos();
          recorder.replace(
              place, open.stream().map(part -> ended(part, outcome, endNanos)).toList());
        });
  }

  private static Operation ended(Operation part, @Nullable BatchOutcome outcome, long endNanos) {
    return switch (outcome) {
      case BatchOutcome.Committed(Version made, _) -> part.committed(made.value(), endNanos);
      case BatchOutcome.Conflict(Key key, Version current) when key.equals(part.key()) ->
          part.ended(Outcome.CONFLICT, current.value(), endNanos);
      case BatchOutcome.Conflict _ -> part.ended(Outcome.SKIPPED, 0, endNanos);
      case BatchOutcome.Refused _ -> part.ended(Outcome.REFUSED, 0, endNanos);
      case BatchOutcome.Unknown(Reason why, _) -> part.unknown(why, endNanos);
      case null -> part.ended(Outcome.UNKNOWN, 0, part.startNanos());
    };
  }
}
